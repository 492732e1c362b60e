package quarry.meta.security;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdoptedKeysTest {
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path temp;
  private Authority authority;
  private KeyAdoption adoption;
  private NodeSecurity node;
  private Path file;

  @BeforeEach
  void adoptOneKey() throws IOException {
    authority = Authority.create(temp.resolve("c1"), "c1");
    adoption = new KeyAdoption(authority);
    Path folder = authority.add("listener", Role.LISTENER, List.of(), DAY);
    file = folder.resolve(AdoptedKeys.FILE);
    authority.add("acme", Role.READ, List.of(), List.of("acme-*", "shared"), DAY);
    authority.add("admin", Role.ADMIN, List.of(), DAY);
    adoption.adopt("acme AKIA1 hush/hush+1 whole\n");
    node = new NodeSecurity(folder);
  }

  private AccessKeys.Key key(String accessKey) {
    return requireNonNull(node.adoptedKeys().find(accessKey));
  }

  @Test
  void aKeyHasItsCredentialsRightsAndIsRevokedWithIt() throws IOException {
    assertThat(key("AKIA1").secret()).isEqualTo("hush/hush+1");
    Grant grant = key("AKIA1").grant();
    assertThat(grant)
        .isEqualTo(
            new Grant("acme", Role.READ, grant.keyId(), List.of("acme-*", "shared"), "adopted-0"));
    assertThat(authority.revoke("acme").keyIds())
        .containsExactlyInAnyOrder(grant.keyId(), "cluster:" + authority.clusterId());
    assertThatThrownBy(() -> adoption.adopt("acme AKIA1 hush/hush+1"))
        .hasMessageContaining("no valid client credential");
  }

  @Test
  void aNewListReplacesTheOldOneAndMayComeFromASpreadsheet() throws IOException {
    assertThat(node.reloadAdoptedKeys()).isFalse();
    adoption.adopt(
        """
        \uFEFF# name,key,secret\r
        \r
        acme,AKIA2,hush-two,whole,\r
        ,,,\r
        admin\tAKIA3\thush-three\twhole\
        """);
    assertThat(node.reloadAdoptedKeys()).isTrue();
    assertThat(node.adoptedKeys().find("AKIA1")).isNull();
    assertThat(key("AKIA2").secret()).isEqualTo("hush-two");
    assertThat(key("AKIA3").grant().role()).isEqualTo(Role.WRITE);
  }

  @Test
  void aKeyThatQuarryLimitsIsListedForTheProxyAndKeptFromNodes() throws IOException {
    adoption.adopt("acme AKIA1 hush-hush limited\nacme AKIA2 hush-hush whole");

    assertThat(node.reloadAdoptedKeys()).isTrue();
    assertThat(node.adoptedKeys().find("AKIA1")).isNull();
    assertThat(key("AKIA2").secret()).isEqualTo("hush-hush");
    assertThat(temp.resolve("c1/authority/limited-keys.txt")).hasContent("AKIA1");
  }

  @Test
  void aSecretThatHasEndedIsNotAdoptedAgain() throws IOException {
    adoption.revokeAdoptedKeys();

    assertThatThrownBy(() -> adoption.adopt("acme AKIA1 hush/hush+1 whole"))
        .hasMessageContaining("may have leaked");
    assertThat(adoption.adopt("acme AKIA1 hush/hush+2 whole").adopted().count()).isOne();
    assertThatThrownBy(() -> adoption.adopt("acme AKIA1 hush/hush+1 whole"))
        .hasMessageContaining("may have leaked");
  }

  @Test
  void aSecretThatWasDroppedBeforeTheLeakWasKnownIsNotAdoptedAgain() throws IOException {
    adoption.adopt("acme AKIA2 hush-two whole");
    adoption.adopt("# none");
    adoption.revokeAdoptedKeys();

    assertThat(adoption.hasEverAdoptedKeys()).isTrue();
    for (String secret : List.of("hush/hush+1", "hush-two")) {
      assertThatThrownBy(() -> adoption.adopt("acme AKIA1 " + secret + " whole"))
          .hasMessageContaining("may have leaked");
    }
  }

  @Test
  void aDroppedSecretComesBackIfNothingHasLeakedSinceItWasAdopted() throws IOException {
    adoption.revokeAdoptedKeys();
    adoption.adopt("acme AKIA2 hush-two whole");
    adoption.adopt("# none");

    assertThat(adoption.adopt("acme AKIA2 hush-two whole").adopted().count()).isOne();
  }

  @Test
  void aNewAuthorityRefusesTheLeakedSecretsOnceItHasTheOldOnesFile() throws IOException {
    adoption.revokeAdoptedKeys();
    Authority restored = newAuthorityIn("far/c2");
    String leaked = "authority/leaked-secrets.sha256";
    Files.copy(temp.resolve("c1").resolve(leaked), temp.resolve("far/c2").resolve(leaked));

    assertThatThrownBy(() -> new KeyAdoption(restored).adopt("acme AKIA1 hush/hush+1 whole"))
        .hasMessageContaining("may have leaked");
  }

  @Test
  void aNewAuthorityRefusesTheLeakedSecretsByItself() throws IOException {
    Authority restored = newAuthorityAfterALeak();

    assertThatThrownBy(() -> new KeyAdoption(restored).adopt("acme AKIA1 hush/hush+1 whole"))
        .hasMessageContaining("may have leaked");
  }

  @Test
  void aLeakOutlastsEachFolderInARowOfRestores() throws IOException {
    newAuthorityAfterALeak();
    Path bin = Files.createDirectory(temp.resolve("bin"));
    Files.move(temp.resolve("c1"), bin.resolve("c1"));
    Authority third = newAuthorityIn("c3");
    Files.move(temp.resolve("c2"), bin.resolve("c2"));

    assertRefuses(third, "hush/hush+1");
    assertThat(new KeyAdoption(third).adopt("acme AKIA1 changed-1 whole").adopted().count())
        .isOne();
  }

  @Test
  void aLeakThatIsFoundAfterTheRestoreCountsFromThen() throws IOException {
    Authority restored = newAuthorityIn("c2");
    new KeyAdoption(restored).adopt("acme AKIA1 hush/hush+1 whole");

    adoption.revokeAdoptedKeys();

    assertRefuses(restored, "hush/hush+1");
  }

  @Test
  void aNeighboursDamagedRecordGivesWhatIsLeftOfIt() throws IOException {
    adoption.revokeAdoptedKeys();
    Path record = temp.resolve("c1/authority/leaked-secrets.sha256");
    Files.write(record, new byte[] {-1, 0, -2}, StandardOpenOption.APPEND);
    Files.writeString(temp.resolve("notes.txt"), "not a folder");

    assertRefuses(newAuthorityIn("c2"), "hush/hush+1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/new-authority-forgets-leaked-secrets.md",
      withExceptions = AssertionError.class)
  void aNewAuthorityFarFromTheOldOneRefusesTheLeakedSecrets() throws IOException {
    adoption.revokeAdoptedKeys();

    assertRefuses(newAuthorityIn("far/c2"), "hush/hush+1");
  }

  @ParameterizedTest
  @NullSource
  @EnumSource(
      value = Role.class,
      names = {"LISTENER", "READ"})
  void anUnrecordedSecretInARevokedNodesFolderHasLeaked(@Nullable Role nextHolder)
      throws IOException {
    adoptAsTheSecondRelease();
    authority.revoke("listener");
    adoption.adopt("# none");
    if (nextHolder != null) {
      authority.add("listener", nextHolder, List.of(), DAY);
    }

    adoption.revokeAdoptedKeys();

    assertRefuses(authority, "hush-hush");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/leaked-adopted-key-comes-back.md",
      withExceptions = AssertionError.class)
  void aSecretThatTheSecondReleaseDroppedFromEveryFolderIsRefused() throws IOException {
    adoptAsTheSecondRelease();
    Files.writeString(file, "quarry-meta-adopted-keys 1\nend\n");

    adoption.revokeAdoptedKeys();

    assertRefuses(authority, "hush-hush");
  }

  private void adoptAsTheSecondRelease() throws IOException {
    Files.writeString(
        file, "quarry-meta-adopted-keys 1\nAKIA7 hush-hush acme read 0123456789ABCDEF\nend\n");
  }

  private static void assertRefuses(Authority authority, String secret) {
    assertThatThrownBy(() -> new KeyAdoption(authority).adopt("acme AKIA1 " + secret + " whole"))
        .hasMessageContaining("may have leaked");
  }

  private Authority newAuthorityAfterALeak() throws IOException {
    adoption.revokeAdoptedKeys();
    return newAuthorityIn("c2");
  }

  private Authority newAuthorityIn(String folder) throws IOException {
    Authority restored = Authority.create(temp.resolve(folder), "c2");
    restored.add("acme", Role.READ, List.of(), DAY);
    return restored;
  }

  @Test
  void anEmptyFileDropsNoKeyButACommentAloneDoes() throws IOException {
    assertThatThrownBy(() -> adoption.adopt("\n")).hasMessageContaining("the list is empty");
    assertThat(node.reloadAdoptedKeys()).isFalse();
    assertThat(adoption.adopt("# none\n").adopted().count()).isZero();
  }

  @Test
  void onlyNodesGetTheFileAndOnlyTheirOwnerCanReadIt() throws IOException {
    Path later = authority.add("more", Role.LISTENER, List.of(), DAY).resolve(AdoptedKeys.FILE);
    assertThat(later).hasSameTextualContentAs(file);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(later)))
        .isEqualTo("rw-------");
    assertThat(temp.resolve("c1/acme").resolve(AdoptedKeys.FILE)).doesNotExist();
  }

  @Test
  void aHalfCopiedFileWidensNoKey() throws IOException {
    String whole = Files.readString(file);
    Files.writeString(file, whole.substring(0, whole.indexOf(" acme-*")));
    assertThatThrownBy(node::reloadAdoptedKeys).hasMessageContaining("not a whole copy");
    assertThat(key("AKIA1").grant().isLimited()).isTrue();
  }

  @Test
  void anotherClustersFileIsRefusedAndANewClustersFolderReplacesIt() throws IOException {
    Path restored =
        Authority.create(temp.resolve("c2"), "c2").add("listener", Role.LISTENER, List.of(), DAY);
    assertThat(restored.resolve(AdoptedKeys.FILE)).exists();
    NodeSecurity running = new NodeSecurity(restored);

    Files.writeString(restored.resolve(AdoptedKeys.FILE), Files.readString(file));

    assertThatThrownBy(running::reloadAdoptedKeys).hasMessageContaining("another cluster's");
    assertThat(running.adoptedKeys().count()).isZero();
    assertThatThrownBy(() -> new NodeSecurity(restored)).hasMessageContaining("another cluster's");
  }

  @Test
  void keysOfTheFirstVersionMayBeLimitedAndWorkOnlyOnceAdoptedAgain() throws IOException {
    adoptAsTheSecondRelease();

    assertThat(node.reloadAdoptedKeys()).isTrue();
    assertThat(node.adoptedKeys().find("AKIA7")).isNull();
    assertThat(node.adoptedKeys().needAdoptingAgain()).isTrue();
    assertThat(node.adoptedKeys().secretHashes()).hasSize(1);

    adoption.adopt("acme AKIA7 hush-hush whole");
    assertThat(node.reloadAdoptedKeys()).isTrue();
    assertThat(key("AKIA7").secret()).isEqualTo("hush-hush");
  }

  @ParameterizedTest
  @CsvSource({
    "acme hush-hush, expected a credential's name",
    "hush-hush AKIA2 acme, no valid client credential",
    "listener AKIA2 hush-hush, no valid client credential",
    "acme hush/hush AKIA2AKIA2, an access key is",
    "acme AKIA2 hush, a secret is",
    "acme AKIA2 \"hush-hush\", without quotes",
    "acme AKIA9 hush-hush limited, an earlier line",
    "acme AKIA2 hush-hush, end it with",
    "acme AKIA2 hush-hush hush, end it with",
    "acme QMW0123456789ABCDEF hush-hush, own keys"
  })
  void aBadLineIsNamedButNotShownAndChangesNothing(String line, String reason) throws IOException {
    assertThatThrownBy(() -> adoption.adopt("acme AKIA9 long-enough whole\n" + line))
        .hasMessageStartingWith("line 2: ")
        .hasMessageContaining(reason)
        .hasMessageNotContaining("hush");
    assertThat(node.reloadAdoptedKeys()).isFalse();
  }
}
