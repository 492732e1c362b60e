package quarry.meta.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.CredentialFolder;

/** An authority that another program made is refused, or else what it signs is accepted. */
class CompanyAuthorityTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final String CURVE = "-newkey ec -pkeyopt ec_paramgen_curve:P-256";
  private static final String PERMIT = "nameConstraints=critical,permitted;DNS:example.com";

  @TempDir Path temp;
  private Authority authority;
  private AuthorityChange change;
  private CredentialFolder node;

  @BeforeEach
  void create() throws IOException {
    authority = Authority.create(temp.resolve("ours"), "ours");
    change = new AuthorityChange(authority);
    node =
        new CredentialFolder(authority.add("voter-1", Role.VOTER, List.of("v.example.com"), DAY));
    authority.add("admin", Role.ADMIN, List.of(), DAY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "subjectKeyIdentifier=hash",
        "subjectKeyIdentifier=0123456789abcdef0123456789abcdef01234567",
        "subjectKeyIdentifier=none",
        PERMIT + ",permitted;DNS:quarry-meta.internal"
      })
  void opensslAndJavaAcceptWhatItSigns(String extension) throws Exception {
    trust(CURVE, "", extension);
    change.issue(DAY);
    change.retire();

    assertThat(new NodeSecurity(node.path()).trusts(node.certificate())).isTrue();
    openssl("verify -CAfile root.pem -untrusted ca.pem ours/voter-1/certificate.pem");
  }

  @Test
  void constraintsThatANodesNameBreaksAreRefused() throws Exception {
    assertThatThrownBy(() -> trust(CURVE, "", PERMIT)).hasMessageContaining(Authority.ANY_NODE);
    assertThatThrownBy(() -> trust(CURVE, "-addext " + PERMIT, ""))
        .hasMessageContaining(Authority.ANY_NODE);
    assertThat(node.authorities()).hasSize(1);
  }

  @Test
  void aKeyForPssIsRefused() {
    assertThatThrownBy(() -> trust("-newkey rsa-pss", "", "")).hasMessageContaining("RSA or EC");
  }

  @Test
  void aRenewalThatItsEndLeavesNoGainIsRefused() throws Exception {
    trust(CURVE, "", "");
    change.issue(DAY);
    Duration year = Duration.ofDays(365);
    assertThat(authority.limitOf(DAY)).isEmpty();
    assertThat(authority.limitOf(year)).isPresent();
    authority.requireGain(List.of("voter-1"), year);
    authority.renew("voter-1", List.of(), year);

    assertThatThrownBy(() -> authority.requireGain(List.of("voter-1"), year))
        .hasMessageContaining("replace-authority");
    authority.requireGain(List.of("voter-1", "admin"), year);
  }

  @Test
  void aRenewalThatNeverReachedItsFolderCanBeRunAgain() throws Exception {
    trust(CURVE, "", "");
    change.issue(DAY);
    Duration year = Duration.ofDays(365);
    Path file = node.path().resolve(CredentialFolder.CERTIFICATE_FILE);
    String before = Files.readString(file);
    authority.renew("voter-1", List.of(), year);

    Files.writeString(file, before);
    assertThatNoException().isThrownBy(() -> authority.requireGain(List.of("voter-1"), year));
    Files.delete(file);
    assertThatNoException().isThrownBy(() -> authority.requireGain(List.of("voter-1"), year));
  }

  @Test
  void aLaterHostThatBreaksItsConstraintsIsRefusedAndChangesNothing() throws Exception {
    trust(CURVE, "", PERMIT + ",permitted;DNS:quarry-meta.internal");
    change.issue(DAY);
    List<String> outside = List.of("v.example.org");

    assertThatThrownBy(() -> authority.renew("voter-1", outside, DAY))
        .hasMessageContaining("v.example.org");
    assertThatThrownBy(() -> authority.add("voter-2", Role.VOTER, outside, DAY))
        .hasMessageContaining("v.example.org");

    authority.renew("voter-1", List.of("w.example.com"), DAY);
    authority.add("voter-2", Role.VOTER, List.of("x.example.com"), DAY);
    openssl("verify -CAfile root.pem -untrusted ca.pem ours/voter-1/certificate.pem");
  }

  @Test
  void anAuthorityThatWasNeverTriedStillSignsForNewHosts() throws Exception {
    assertThatThrownBy(() -> trust(CURVE, "", PERMIT)).hasMessageContaining(Authority.ANY_NODE);
    Signer untried = Signer.adopt(temp.resolve("chain.pem"), temp.resolve("ca.key"));
    Holder voter = Holder.of(node.certificate());

    assertThatNoException()
        .isThrownBy(() -> untried.requirePermits(voter, List.of("v.example.org")));
  }

  private void trust(String key, String ofRoot, String extension) throws Exception {
    openssl(
        "req -x509 -nodes -keyout root.key -out root.pem -subj /CN=Root " + CURVE + " " + ofRoot);
    openssl("req -new -nodes -keyout ca.key -out ca.csr -subj /CN=Metadata " + key);
    Files.writeString(temp.resolve("more"), "basicConstraints=critical,CA:true\n" + extension);
    openssl("x509 -req -in ca.csr -CA root.pem -CAkey root.key -days 20 -extfile more -out ca.pem");
    Files.setPosixFilePermissions(
        temp.resolve("ca.key"), PosixFilePermissions.fromString("rw-------"));
    String chain =
        Files.readString(temp.resolve("ca.pem")) + Files.readString(temp.resolve("root.pem"));
    change.trust(Files.writeString(temp.resolve("chain.pem"), chain), temp.resolve("ca.key"));
  }

  private void openssl(String words) throws IOException, InterruptedException {
    Process openssl =
        new ProcessBuilder(("openssl " + words).strip().split(" ", -1))
            .directory(temp.toFile())
            .redirectErrorStream(true)
            .start();
    String said = new String(openssl.getInputStream().readAllBytes(), UTF_8);
    assertThat(openssl.waitFor()).as(said).isZero();
  }
}
