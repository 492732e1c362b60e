package quarry.meta.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.client.CredentialFolder;
import quarry.meta.protocol.ClusterIds;
import quarry.meta.protocol.Revocations;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

class CredentialsTest {
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path temp;
  private Authority authority;
  private NodeSecurity node;
  private CredentialFolder reader;

  private record Seen(X509Certificate server, X509Certificate client) {}

  @BeforeEach
  void createCluster() throws IOException {
    authority = Authority.create(temp.resolve("ours"), "c1");
    node = new NodeSecurity(authority.add("voter-1", Role.VOTER, List.of("10.0.0.1", "a.b"), DAY));
    reader = new CredentialFolder(authority.add("reports", Role.READ, List.of(), DAY));
  }

  private static Seen handshake(SslContext clientTls, SslContext serverTls) throws IOException {
    SslHandler client = clientTls.newHandler(ByteBufAllocator.DEFAULT, "elsewhere", 1);
    SslHandler server = serverTls.newHandler(ByteBufAllocator.DEFAULT);
    var ends = List.of(new EmbeddedChannel(client), new EmbeddedChannel(server));
    for (int turn = 0; turn < 8; turn++) {
      for (Object bytes; (bytes = ends.get(turn % 2).readOutbound()) != null; ) {
        ends.get(1 - turn % 2).writeInbound(bytes);
      }
    }
    return new Seen(
        (X509Certificate) client.engine().getSession().getPeerCertificates()[0],
        (X509Certificate) server.engine().getSession().getPeerCertificates()[0]);
  }

  private String token(CredentialFolder folder) throws IOException {
    Properties keys = new Properties();
    keys.load(new StringReader(folder.readSecret(Authority.KEYS_FILE)));
    return keys.getProperty("QUARRY_META_TOKEN");
  }

  private Grant grantOf(String token) {
    return Objects.requireNonNull(node.accessKeys().checkToken(token)).grant();
  }

  @Test
  void aNodeDoesNotTakeAnotherClustersSecret() throws Exception {
    Authority other = Authority.create(temp.resolve("theirs"), "c2");
    Path theirs = other.add("voter-1", Role.VOTER, List.of("a.b"), DAY).resolve(AccessKeys.FILE);
    String token = token(new CredentialFolder(other.add("stranger", Role.WRITE, List.of(), DAY)));
    Path folder = temp.resolve("ours/voter-1");

    Files.writeString(folder.resolve(AccessKeys.FILE), Files.readString(theirs));
    Throwable refusal = catchThrowable(() -> node.reloadAccessKeys(_ -> false));

    assertThat(node.accessKeys().checkToken(token)).as("the other cluster's token").isNull();
    assertThat(grantOf(token(reader)).name()).isEqualTo("reports");
    assertThat(refusal).hasMessageContaining("another cluster");

    new SecretRotation(other).rotate(false, _ -> false, _ -> {});
    Files.writeString(folder.resolve(AccessKeys.FILE), Files.readString(theirs));
    assertThatThrownBy(() -> new NodeSecurity(folder)).hasMessageContaining("another cluster");

    Files.writeString(folder.resolve(AccessKeys.FILE), "AB".repeat(32));
    Files.writeString(authority.own().path().resolve(AccessKeys.FILE), "AB".repeat(32));
    node.adopt(authority.revoke("reports").text());
    assertThat(node.reloadAccessKeys(_ -> false)).as("one that was made by hand").isTrue();
  }

  @Test
  void aNodeDoesNotTakeAnotherClustersSecretFromAnEarlierRelease() throws IOException {
    Path theirs = temp.resolve("theirs");
    Authority.create(theirs, "c2");
    Path secret = theirs.resolve("authority").resolve(AccessKeys.FILE);
    Files.writeString(secret, Certificates.randomHex(32) + "\n");

    Files.writeString(temp.resolve("ours/voter-1/" + AccessKeys.FILE), Files.readString(secret));

    assertThatThrownBy(() -> node.reloadAccessKeys(_ -> false))
        .hasMessageContaining("another cluster");
  }

  @Test
  void aSecretThatNamesNoClusterNeedsTheLogOrTheAuthorityToNameIt() throws Exception {
    Files.writeString(authority.own().path().resolve(AccessKeys.FILE), "AB".repeat(32));
    node.adopt(authority.revoke("reports").text());
    Files.writeString(temp.resolve("ours/voter-1/" + AccessKeys.FILE), "CD".repeat(32));

    assertThatThrownBy(() -> node.reloadAccessKeys(_ -> false))
        .hasMessageContaining("another cluster");
    assertThat(node.reloadAccessKeys(new RootSecret("CD".repeat(32)).fingerprint()::equals))
        .isTrue();
    assertThat(node.revocations().revokedCount()).isOne();
  }

  @Test
  void aNewClusterDoesNotStartOnAnotherClustersSecretFromAnEarlierRelease() throws IOException {
    Authority young = Authority.create(temp.resolve("young"), ClusterIds.next());
    Path folder = young.add("voter-1", Role.VOTER, List.of(), DAY);
    Files.writeString(folder.resolve(AccessKeys.FILE), Certificates.randomHex(32));

    assertThatThrownBy(() -> new NodeSecurity(folder)).hasMessageContaining("another cluster");
  }

  @Test
  void aNewClusterTakesNoListThatNamesNoClusterThoughItsSignerIsTrusted() throws Exception {
    Authority young = Authority.create(temp.resolve("young"), ClusterIds.next());
    Path folder = young.add("voter-1", Role.VOTER, List.of(), DAY);
    young.add("leaked", Role.READ, List.of(), DAY);
    NodeSecurity running = new NodeSecurity(folder);
    String foreign = Revocations.sign(List.of("adopted-0"), young.own().key()).text();
    Files.writeString(folder.resolve(Revocations.FILE), foreign);

    assertThatThrownBy(() -> running.adopt(foreign)).hasMessageContaining("older cluster");
    assertThatThrownBy(() -> new NodeSecurity(folder)).hasMessageContaining("older cluster");
    assertThat(running.adopt(young.revoke("leaked").text())).isTrue();
  }

  @Test
  void bothEndsLearnWhoTheOtherIs() throws IOException {
    Seen seen = handshake(reader.clientTls().get(), node.nativeTls());
    assertThat(Holder.of(seen.server())).isEqualTo(node.self());
    assertThat(Holder.of(seen.client()))
        .extracting(Holder::clusterId, Holder::name, Holder::role)
        .containsExactly("c1", "reports", Role.READ);
  }

  @Test
  void theNativePortRefusesACallerWithNoCertificateOrAnotherClusters() throws IOException {
    Authority other = Authority.create(temp.resolve("theirs"), "c1");
    var stranger = new CredentialFolder(other.add("admin", Role.ADMIN, List.of(), DAY));
    SslContextBuilder client =
        SslContextBuilder.forClient()
            .trustManager(reader.authority())
            .endpointIdentificationAlgorithm(null);
    assertThatThrownBy(() -> handshake(client.build(), node.nativeTls()))
        .hasCauseInstanceOf(SSLException.class);
    client.keyManager(stranger.key(), stranger.certificate());
    assertThatThrownBy(() -> handshake(client.build(), node.nativeTls()))
        .hasCauseInstanceOf(SSLException.class);
  }

  @Test
  void aClientsCertificateIsNotAcceptedFromAServer() throws IOException {
    SslContext server = reader.tls(SslContextBuilder::forServer).get();
    assertThatThrownBy(() -> handshake(node.outgoingTls(), server))
        .hasStackTraceContaining("Extended key usage");
  }

  @Test
  void aRenewalTakesEffectAtTheNextConnectionAndABadCopyDoesNot() throws Exception {
    SslContext client = reader.clientTls().get();
    X509Certificate old = handshake(client, node.nativeTls()).server();
    Path file = authority.renew("voter-1", List.of("c.d"), Duration.ofDays(30));
    X509Certificate renewed = handshake(client, node.nativeTls()).server();
    assertThat(renewed.getNotAfter()).isAfter(old.getNotAfter());
    assertThat(renewed.getSubjectAlternativeNames())
        .containsAll(old.getSubjectAlternativeNames())
        .contains(List.of(2, "c.d"));
    String others = Files.readString(reader.path().resolve(CredentialFolder.CERTIFICATE_FILE));
    for (String bad : List.of(Files.readString(file).substring(0, 200), others)) {
      Files.writeString(file, bad);
      assertThat(handshake(client, node.nativeTls()).server()).isEqualTo(renewed);
    }
  }

  @Test
  void anAddThatFailedBeforeItsCertificateBlocksNoRevocation() throws IOException {
    Files.createDirectory(temp.resolve("ours/authority/issued/0123456789ABCDEF"));

    assertThat(authority.revoke("reports").keyIds())
        .contains(Holder.of(reader.certificate()).keyId());
    assertThat(authority.issued()).hasSize(2);
  }

  @Test
  void aTokenGivesItsRoleUntilItIsRevokedAndItsNameCanThenBeReused() throws Exception {
    String token = token(reader);
    assertThat(grantOf(token).role()).isEqualTo(Role.READ);
    assertThat(Stream.of("", ".", token + "0", token.replace("QMR", "QMW")))
        .allMatch(bad -> node.accessKeys().checkToken(bad) == null);
    String before = node.revocations().text();
    assertThat(node.adopt(authority.revoke("reports").text())).isTrue();
    assertThat(node.adopt(before)).isFalse();
    assertThat(node.isRevoked(grantOf(token).keyId())).isTrue();
    authority.add("reports", Role.WRITE, List.of(), DAY);
    assertThat(grantOf(token(reader)).role()).isEqualTo(Role.WRITE);
    assertThat(node.isRevoked(grantOf(token(reader)).keyId())).isFalse();
  }

  @Test
  void aNodeStartsOnFilesWithWindowsLineEnds() throws Exception {
    Revocations list = authority.revoke("reports");
    authority.tellNodes(list);
    Path folder = temp.resolve("ours/voter-1");
    for (String name : List.of("ca.pem", "certificate.pem", "key.pem", Revocations.FILE)) {
      Path file = folder.resolve(name);
      Files.writeString(file, Files.readString(file).replace("\n", "\r\n"));
    }

    assertThat(new NodeSecurity(folder).revocations()).isEqualTo(list);
  }

  @Test
  void anAuthorityRestoredFromAnOldCopyNeitherUndoesARevocationNorSeemsToMakeOne()
      throws Exception {
    Path list = temp.resolve("ours/authority/revoked.txt");
    String old = Files.readString(list);
    node.adopt(authority.revoke("reports").text());
    Files.writeString(list, old);

    for (String name : List.of("x", "y")) {
      authority.add(name, Role.READ, List.of(), DAY);
      assertThatThrownBy(() -> node.adopt(authority.revoke(name).text()))
          .hasMessageContaining("old copy");
    }
    assertThat(node.isRevoked(grantOf(token(reader)).keyId())).isTrue();

    Files.writeString(list, node.revocations().text());
    assertThat(node.adopt(authority.revoke("x").text())).isTrue();
  }

  @Test
  void onlyTheAuthoritysOwnListIsAdopted() throws IOException {
    Authority other = Authority.create(temp.resolve("theirs"), "c1");
    other.add("x", Role.READ, List.of(), DAY);
    String ours = authority.revoke("reports").text();
    String edited = ours.replace(Holder.of(reader.certificate()).keyId(), node.self().keyId());
    for (String bad : List.of(other.revoke("x").text(), edited, "", "\n", ours + "!")) {
      assertThatThrownBy(() -> node.adopt(bad)).isInstanceOf(GeneralSecurityException.class);
    }
    assertThat(node.revocations().keyIds()).isEmpty();
  }

  @Test
  void rolesPermitWhatTheySayAndOnlyAVoterMayNameAVoter() {
    Request stat = Request.newBuilder().setStat(Stat.getDefaultInstance()).build();
    Request write = Request.newBuilder().setWrite(Write.getDefaultInstance()).build();
    Request admin = Request.newBuilder().setAdmin(Admin.getDefaultInstance()).build();
    assertThat(Role.values()).allMatch(role -> role.permits(stat));
    assertThat(Role.values()).filteredOn(role -> !role.permits(write)).containsExactly(Role.READ);
    assertThat(Role.values()).filteredOn(role -> role.permits(admin)).containsExactly(Role.ADMIN);
    List<String> ids = List.of("voter-1", "voter-2", "listener-9");
    assertThat(ids).filteredOn(node.self()::mayBe).containsExactly("voter-1");
    assertThat(ids)
        .filteredOn(new Holder("c1", "fleet", Role.LISTENER, "", List.of())::mayBe)
        .containsExactly("listener-9");
    assertThat(ids).noneMatch(new Holder("c1", "listener-9", Role.ADMIN, "", List.of())::mayBe);
  }

  @Test
  void aNodesNameThatIsIssuedToAClientKeepsNothingOfTheNode() throws IOException {
    Path folder = authority.add("analytics", Role.LISTENER, List.of(), DAY);
    Files.copy(folder.resolve(AccessKeys.FILE), folder.resolve(AccessKeys.FILE + "~"));
    authority.revoke("analytics");
    authority.add("analytics", Role.READ, List.of(), DAY);
    assertThat(folder.toFile().list())
        .containsExactlyInAnyOrder("ca.pem", "certificate.pem", "key.pem", "keys.env");
  }

  @Test
  void aLimitIsInTheCertificateAndTheKeyAndSurvivesARenewal() throws IOException {
    List<String> buckets = List.of("acme-*", "shared.logs");
    var tenant = new CredentialFolder(authority.add("acme", Role.WRITE, List.of(), buckets, DAY));
    authority.renew("acme", List.of(), DAY);
    assertThat(Holder.of(handshake(tenant.clientTls().get(), node.nativeTls()).client()).buckets())
        .isEqualTo(buckets);
    String token = token(tenant);
    assertThat(grantOf(token)).extracting(Grant::name, Grant::buckets).contains("acme", buckets);

    String secret = token.substring(token.indexOf('.'));
    for (int length = 0; length < token.indexOf('.'); length++) {
      assertThat(node.accessKeys().checkToken(token.substring(0, length) + secret)).isNull();
    }
  }

  @Test
  void badLimitsAreRefused() {
    for (String pattern : List.of("*", "", "a*b", "Acme*", "ab", "a b*", "x,OU=admin*", "a**")) {
      assertThatThrownBy(() -> authority.add("t", Role.READ, List.of(), List.of(pattern), DAY))
          .hasMessageContaining("neither");
    }
    assertThatThrownBy(() -> authority.add("t", Role.ADMIN, List.of(), List.of("abc"), DAY))
        .hasMessageContaining("read and write");
    List<String> many = Collections.nCopies(200, "abc");
    assertThatThrownBy(() -> authority.add("t", Role.READ, List.of(), many, DAY))
        .hasMessageContaining("512");
  }

  @Test
  void aRotationHandsOutNothingUntilItIsAnnouncedAndARepeatKeepsItsSecret() throws IOException {
    String longToken = token(new CredentialFolder(authority.add("old", Role.READ, List.of(), DAY)));
    AccessKeys.Key shortKey =
        Objects.requireNonNull(node.accessKeys().find(longToken.substring(0, 19)));
    String shortToken = shortKey.token();
    assertThat(shortToken).matches("QMR[0-9A-F]{16}\\..*");
    String before = token(reader);
    List<String> announced = new ArrayList<>();
    assertThatThrownBy(
            () ->
                new SecretRotation(authority)
                    .rotate(
                        true,
                        _ -> false,
                        fingerprint -> {
                          announced.add(fingerprint);
                          throw new IllegalStateException("no leader");
                        }))
        .hasMessage("no leader");
    assertThat(token(reader)).isEqualTo(before);
    assertThat(node.reloadAccessKeys(_ -> false)).isFalse();

    assertThat(new SecretRotation(authority).rotate(true, announced::contains, announced::add))
        .isFalse();
    assertThat(node.reloadAccessKeys(_ -> false)).isTrue();
    assertThat(announced).hasSize(2).containsOnly(grantOf(token(reader)).secret());
    assertThat(grantOf(before).secret()).isEqualTo(grantOf(shortToken).secret()).isNotIn(announced);

    new SecretRotation(authority).rotate(false, _ -> false, announced::add);
    node.reloadAccessKeys(_ -> false);
    assertThat(Stream.of(before, shortToken))
        .allMatch(t -> node.accessKeys().checkToken(t) == null);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void aRotationTakesNoSecretThatAnEarlierTryLeft(boolean overlap, boolean wasLogged)
      throws IOException {
    List<String> announced = new ArrayList<>();
    Consumer<String> failing =
        fingerprint -> {
          announced.add(fingerprint);
          throw new IllegalStateException("not confirmed");
        };
    assertThatThrownBy(() -> new SecretRotation(authority).rotate(overlap, _ -> false, failing))
        .hasMessage("not confirmed");

    assertThat(new SecretRotation(authority).rotate(overlap, _ -> wasLogged, announced::add))
        .isTrue();

    assertThat(announced).hasSize(2).doesNotHaveDuplicates();
    assertThat(AccessKeys.fingerprintIn(AccessKeys.accessKeyIn(token(reader))))
        .isEqualTo(announced.getLast());
  }

  @Test
  void clientsGetAListOfRevocationsOnlyOnceItIsConfirmed() throws IOException {
    Revocations first = authority.revoke("voter-1");
    assertThat(reader.path().resolve(Revocations.FILE)).doesNotExist();

    authority.tellClients(first);
    authority.add("voter-2", Role.VOTER, List.of(), DAY);
    authority.revoke("voter-2");

    for (Path folder : List.of(reader.path(), authority.add("late", Role.READ, List.of(), DAY))) {
      assertThat(folder.resolve(Revocations.FILE)).hasContent(first.text());
    }
  }

  @Test
  void badNamesAreRefused() {
    for (String name : List.of("reports", "authority", "../x", "a,OU=admin", "", "voter-2")) {
      assertThatThrownBy(() -> authority.add(name, Role.LISTENER, List.of(), DAY))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void everyFileIsPrivateAndAKeyThatIsNotIsRefused() throws IOException {
    try (Stream<Path> files = Files.walk(temp.resolve("ours"))) {
      for (Path file : files.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .endsWith("------");
      }
    }
    Files.setPosixFilePermissions(
        reader.path().resolve(CredentialFolder.KEY_FILE),
        PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(reader::clientTls).hasMessageContaining("chmod");
  }
}
