package quarry.meta.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.client.CredentialFolder.AUTHORITY_FILE;
import static quarry.meta.client.CredentialFolder.CERTIFICATE_FILE;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Random;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.transport.NodeTrust;
import quarry.meta.protocol.Revocations;

/** A running client, whose folder is a copy on its own machine. */
class ClientTrustTest {
  private static final Duration DAY = Duration.ofDays(1);

  private interface Event {
    void happen() throws IOException;
  }

  @TempDir Path temp;
  private Authority authority;
  private Path issued;
  private CredentialFolder copy;

  @BeforeEach
  void create() throws IOException {
    authority = Authority.create(temp.resolve("ours"), "ours");
    authority.add("voter-1", Role.VOTER, List.of(), DAY);
    authority.add("voter-2", Role.VOTER, List.of(), DAY);
    issued = authority.add("service", Role.WRITE, List.of(), DAY);
    copy = new CredentialFolder(Files.createDirectory(temp.resolve("copy")));
    for (String file : List.of(AUTHORITY_FILE, CERTIFICATE_FILE, CredentialFolder.KEY_FILE)) {
      handOver(file);
    }
  }

  @RepeatedTest(30)
  void theNewestListCountsInWhateverOrderListsAndTheirAuthorityArrive(RepetitionInfo run)
      throws IOException {
    NodeTrust trust = (NodeTrust) copy.clientTls();
    String older = authority.revoke("voter-1").text();
    authority.tellNodes(authority.revocations());
    new AuthorityChange(authority).trustNew();
    new AuthorityChange(authority).issue(DAY);
    Revocations newest = authority.revoke("voter-2");
    Path file = copy.path().resolve(Revocations.FILE);
    Event told = () -> trust.offer(newest.text());
    Event copied = () -> Files.writeString(file, newest.text());
    boolean byNode = run.getCurrentRepetition() % 2 == 0;
    List<Event> events =
        new ArrayList<>(
            List.of(
                () -> handOver(AUTHORITY_FILE),
                () -> trust.offer("not a list"),
                () -> trust.offer(older),
                byNode ? () -> Files.writeString(file, older) : () -> {},
                byNode ? told : copied));
    Collections.shuffle(events, new Random(run.getCurrentRepetition()));

    for (Event event : events) {
      event.happen();
      trust.reread();
    }
    Files.writeString(file, older);
    trust.reread();

    assertThat(trust.revoked()).isEqualTo(newest.keyIds());
  }

  @Test
  void aNewConnectionGoesByAListThatWasJustCopied() throws IOException {
    NodeTrust trust = (NodeTrust) copy.clientTls();
    Revocations list = authority.revoke("voter-1");
    Files.writeString(copy.path().resolve(Revocations.FILE), list.text());

    var _ = trust.get();

    assertThat(trust.revoked()).isEqualTo(list.keyIds());
  }

  @Test
  void anotherClustersListUnderTheSameAuthorityIsNotCounted() throws IOException {
    NodeTrust trust = (NodeTrust) copy.clientTls();
    List<String> ids = List.of("0123456789ABCDEF", Revocations.idOfCluster("other"));

    trust.offer(Revocations.sign(ids, authority.own().key()).text());

    assertThat(trust.revoked()).isEmpty();
  }

  @Test
  void aNodesFolderGetsARevocationOnlyOnceItIsConfirmed() throws IOException {
    Path node = temp.resolve("ours/voter-1");
    Revocations list = authority.revoke("voter-2");
    assertThat(new NodeSecurity(node).revocations().keyIds()).isEmpty();

    authority.tellNodes(list);

    assertThat(new NodeSecurity(node).revocations()).isEqualTo(list);
  }

  @Test
  void aRenewalThatArrivesBeforeItBeginsIsUsedOnceItHasBegun() throws Exception {
    List<X509Certificate> used = new ArrayList<>();
    var tls =
        copy.tls(
            (key, certificate) -> {
              used.add(certificate);
              return SslContextBuilder.forServer(key, certificate);
            });
    Instant begins = Instant.now().plusSeconds(2);
    X509Certificate early = renewalFrom(begins);
    Files.writeString(copy.path().resolve(CERTIFICATE_FILE), Certificates.pem(List.of(early)));

    do {
      var _ = tls.get();
      Thread.sleep(100);
    } while (Instant.now().isBefore(begins));
    var _ = tls.get();

    assertThat(used).endsWith(early);
  }

  private X509Certificate renewalFrom(Instant begins) throws Exception {
    X509Certificate old = copy.certificate();
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authority.own().key());
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    old.getIssuerX500Principal(),
                    BigInteger.ONE,
                    Date.from(begins),
                    Date.from(begins.plus(DAY)),
                    old.getSubjectX500Principal(),
                    old.getPublicKey())
                .build(signer));
  }

  private void handOver(String file) throws IOException {
    Files.copy(issued.resolve(file), copy.path().resolve(file), REPLACE_EXISTING);
  }
}
