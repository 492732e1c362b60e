package quarry.meta.acceptance;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.contract.AbstractBondedFSContract;
import org.apache.hadoop.fs.contract.AbstractContractBulkDeleteTest;
import org.apache.hadoop.fs.contract.AbstractContractContentSummaryTest;
import org.apache.hadoop.fs.contract.AbstractContractCreateTest;
import org.apache.hadoop.fs.contract.AbstractContractDeleteTest;
import org.apache.hadoop.fs.contract.AbstractContractEtagTest;
import org.apache.hadoop.fs.contract.AbstractContractGetFileStatusTest;
import org.apache.hadoop.fs.contract.AbstractContractMkdirTest;
import org.apache.hadoop.fs.contract.AbstractContractOpenTest;
import org.apache.hadoop.fs.contract.AbstractContractRenameTest;
import org.apache.hadoop.fs.contract.AbstractContractRootDirectoryTest;
import org.apache.hadoop.fs.contract.AbstractContractSeekTest;
import org.apache.hadoop.fs.contract.AbstractFSContract;
import org.apache.hadoop.fs.contract.ContractOptions;
import org.apache.hadoop.fs.s3a.Constants;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Hadoop's own contract tests, on the connector, through the proxy and a real store. With {@code
 * -Dstock=true} it tests plain S3A instead, on which the disabled tests fail too.
 */
@Tag("slow")
class HadoopContractTest {
  private static @Nullable ProxySite site;

  @BeforeAll
  static void start(@TempDir java.nio.file.Path dir) throws IOException, GeneralSecurityException {
    site = new ProxySite(dir);
    site.start();
    System.setProperty("javax.net.ssl.trustStore", site.trustStore().toString());
  }

  @AfterAll
  static void stop() throws IOException {
    Objects.requireNonNull(site).close();
    FileSystem.closeAll();
    System.clearProperty("javax.net.ssl.trustStore");
  }

  /** How S3A behaves where Hadoop's specification leaves a choice. */
  private static final class Contract extends AbstractBondedFSContract implements ContractOptions {
    Contract(Configuration settings) {
      super(settings);
      Objects.requireNonNull(site).hadoopSettings().forEach(settings::set);
      if (Boolean.getBoolean("stock")) {
        settings.unset("fs.s3a.quarry.seeds");
      }
      settings.set("fs.contract.test.fs.s3a", "s3a://" + ProxySite.BUCKET);
      List.of(
              TEST_ROOT_TESTS_ENABLED,
              IS_BLOBSTORE,
              IS_CASE_SENSITIVE,
              CREATE_VISIBILITY_DELAYED,
              CREATE_FILE_UNDER_FILE_ALLOWED,
              RENAME_CREATES_DEST_DIRS,
              RENAME_REMOVE_DEST_IF_EMPTY_DIR,
              SUPPORTS_GETFILESTATUS,
              SUPPORTS_SEEK,
              SUPPORTS_POSITIONED_READABLE,
              REJECTS_SEEK_PAST_EOF,
              SUPPORTS_STRICT_EXCEPTIONS)
          .forEach(option -> settings.setBoolean(getConfKey(option), true));
    }

    @Override
    public String getScheme() {
      return "s3a";
    }
  }

  @Nested
  class BulkDelete extends AbstractContractBulkDeleteTest {
    @Override
    protected int getExpectedPageSize() {
      return Constants.BULK_DELETE_PAGE_SIZE_DEFAULT;
    }

    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }

    @Override
    @Test
    @Disabled("S3A deletes the key, which does not exist, and reports no failure")
    public void testBulkDeleteParentDirectoryWithDirectories() {
      assertDoesNotThrow(super::testBulkDeleteParentDirectoryWithDirectories);
    }

    @Override
    @Test
    @Disabled("S3A deletes the key, which does not exist, and reports no failure")
    public void testBulkDeleteParentDirectoryWithFiles() {
      assertDoesNotThrow(super::testBulkDeleteParentDirectoryWithFiles);
    }
  }

  @Nested
  class ContentSummary extends AbstractContractContentSummaryTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }
  }

  @Nested
  class Create extends AbstractContractCreateTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }
  }

  @Nested
  class Delete extends AbstractContractDeleteTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }
  }

  @Nested
  class Etag extends AbstractContractEtagTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }
  }

  @Nested
  class GetFileStatus extends AbstractContractGetFileStatusTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }
  }

  @Nested
  class Mkdir extends AbstractContractMkdirTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }
  }

  @Nested
  class Open extends AbstractContractOpenTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }

    @Override
    protected boolean areZeroByteFilesEncrypted() {
      return true; // S3A says so of every file.
    }
  }

  @Nested
  class Rename extends AbstractContractRenameTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }

    @Override
    @Test
    @Disabled("SeaweedFS cannot copy a directory marker")
    public void testRenamePopulatesDirectoryAncestors() {
      assertDoesNotThrow(super::testRenamePopulatesDirectoryAncestors);
    }

    @Override
    @Test
    @Disabled("S3A replaces an empty directory")
    public void testRenameDirIntoExistingDir() {
      assertDoesNotThrow(super::testRenameDirIntoExistingDir);
    }

    @Override
    @Test
    @Disabled("S3A checks only the parent of the target")
    public void testRenameFileUnderFileSubdir() {
      assertDoesNotThrow(super::testRenameFileUnderFileSubdir);
    }
  }

  @Nested
  class RootDirectory extends AbstractContractRootDirectoryTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }

    @Override
    @Test
    @Disabled("S3A returns false instead of throwing")
    public void testRmNonEmptyRootDirNonRecursive() {
      assertDoesNotThrow(super::testRmNonEmptyRootDirNonRecursive);
    }
  }

  @Nested
  class Seek extends AbstractContractSeekTest {
    @Override
    protected AbstractFSContract createContract(Configuration settings) {
      return new Contract(settings);
    }
  }
}
