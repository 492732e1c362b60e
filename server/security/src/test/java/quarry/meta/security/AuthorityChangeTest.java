package quarry.meta.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.CredentialFolder;
import quarry.meta.protocol.Revocations;

class AuthorityChangeTest {
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path temp;
  private Authority authority;
  private AuthorityChange change;
  private CredentialFolder node;

  @BeforeEach
  void create() throws IOException {
    authority = Authority.create(temp.resolve("ours"), "ours");
    change = new AuthorityChange(authority);
    node = new CredentialFolder(authority.add("voter-1", Role.VOTER, List.of(), DAY));
  }

  @Test
  void stepsOutOfOrderAreRefusedAndRepeatsAreHarmless() throws IOException {
    X509Certificate old = node.certificate();
    assertThatThrownBy(() -> change.issue(DAY)).hasMessageContaining("'trust'");
    change.trustNew();
    List<X509Certificate> both = node.authorities();
    change.trustNew();
    assertThat(node.authorities()).isEqualTo(both).hasSize(2);
    assertThatThrownBy(change::retire).hasMessageContaining("'issue'");
    change.issue(DAY);
    change.issue(DAY);
    assertThatThrownBy(change::trustNew).hasMessageContaining("'retire'");
    change.retire();
    change.retire();

    NodeSecurity restarted = new NodeSecurity(node.path());
    assertThat(restarted.trusts(node.certificate())).isTrue();
    assertThat(restarted.trusts(old)).isFalse();
  }

  @Test
  void everyStepWaitsUntilAVotersRevocationIsConfirmed() throws Throwable {
    for (ThrowingCallable step :
        List.<ThrowingCallable>of(change::trustNew, () -> change.issue(DAY), change::retire)) {
      authority.add("voter-2", Role.VOTER, List.of(), DAY);
      Revocations signed = authority.revoke("voter-2");
      assertThatThrownBy(step).hasMessageContaining("never confirmed the revocation of voter-2");

      authority.tellNodes(signed);
      step.call();
    }
  }

  @Test
  void aNewNodeLearnsOfAVotersRevocationOnlyOnceItIsConfirmed() throws IOException {
    String keyId = Holder.of(node.certificate()).keyId();
    Revocations signed = authority.revoke("voter-1");
    Path early = authority.add("early", Role.LISTENER, List.of(), DAY);
    assertThat(new NodeSecurity(early).isRevoked(keyId)).isFalse();

    authority.tellNodes(signed);
    Path late = authority.add("late", Role.LISTENER, List.of(), DAY);
    assertThat(new NodeSecurity(early).isRevoked(keyId)).isTrue();
    assertThat(new NodeSecurity(late).isRevoked(keyId)).isTrue();
  }

  @Test
  void filesThatCannotSignChangeNothing() throws IOException {
    Path company = Authority.create(temp.resolve("company"), "company").own().path();
    Path nodesKey = node.path().resolve("key.pem");

    assertThatThrownBy(() -> change.trust(company.resolve("ca.pem"), nodesKey))
        .hasMessageContaining("is not the RSA or EC key");
    assertThatThrownBy(() -> change.trust(node.path().resolve("certificate.pem"), nodesKey))
        .hasMessageContaining("may not sign");
    assertThatThrownBy(() -> change.trust(company.resolve("ca.pem"), company.resolve("ca.pem")))
        .hasMessageContaining("unencrypted private key");
    assertThat(node.authorities()).hasSize(1);
  }

  @Test
  void aListUnderTheOldSignatureThatArrivesLateDoesNotStopALaterStart() throws Exception {
    authority.add("leaked", Role.READ, List.of(), DAY);
    change.trustNew();
    NodeSecurity running = new NodeSecurity(node.path());
    Revocations late = authority.revoke("leaked");
    change.issue(DAY);

    assertThat(running.adopt(late.text())).isTrue();
    running.saveRevocations();
    Path stored = node.path().resolve(Revocations.FILE);
    String kept = Files.readString(stored);
    change.retire();
    // On another machine, only the authorities are copied again.
    Files.writeString(stored, kept);

    assertThat(new NodeSecurity(node.path()).revocations().keyIds()).isEqualTo(late.keyIds());
  }

  @Test
  void aListOfAnotherClusterUnderTheSameAuthorityIsRefused() throws Exception {
    Path company = Authority.create(temp.resolve("company"), "company").own().path();
    Authority other = Authority.create(temp.resolve("other"), "other");
    for (Authority each : List.of(authority, other)) {
      new AuthorityChange(each).trust(company.resolve("ca.pem"), company.resolve("key.pem"));
      new AuthorityChange(each).issue(DAY);
    }
    String foreign = new KeyAdoption(other).revokeAdoptedKeys().text();
    NodeSecurity running = new NodeSecurity(node.path());

    assertThatThrownBy(() -> running.adopt(foreign)).hasMessageContaining("of cluster other");
    assertThat(running.isRevoked(running.adoptedKeys().id())).isFalse();
    assertThat(running.adopt(authority.revoke("voter-1").text())).isTrue();

    Files.writeString(node.path().resolve(Revocations.FILE), foreign);
    assertThatThrownBy(() -> new NodeSecurity(node.path()))
        .hasMessageContaining("of cluster other");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/revocations-name-no-cluster.md",
      withExceptions = AssertionError.class)
  void anotherClustersListFromBeforeListsNamedTheirClusterIsRefused() throws Exception {
    String foreign = Revocations.sign(List.of("adopted-0"), authority.own().key()).text();
    NodeSecurity running = new NodeSecurity(node.path());

    assertThatThrownBy(() -> running.adopt(foreign)).hasMessageContaining("cluster");
  }

  @Test
  void aRunningNodeTakesRevocationsFromTheNewAuthority() throws Exception {
    NodeSecurity running = new NodeSecurity(node.path());
    authority.add("leaked", Role.READ, List.of(), DAY);
    change.trustNew();
    assertThat(running.reloadAuthorities()).isTrue();
    change.issue(DAY);

    assertThat(running.adopt(authority.revoke("leaked").text())).isTrue();
  }
}
