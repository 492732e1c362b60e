package quarry.meta.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import quarry.meta.archive.BlockWriter.Encoded;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.archive.wire.Witnessed;
import quarry.meta.files.DurableFiles;

/**
 * The right to write an archive, and the durable steps of which {@link ArchiveWriter} makes its
 * changes. The first step is {@link #create} or {@link #resume}. For one thread, except as noted.
 */
interface ArchiveSink extends Closeable {
  ArchiveStore store();

  /** The local folder in which the next base is made. */
  ArchiveFolder workFolder();

  /** For the work folder. It fails once that is no longer the folder that was locked. */
  DurableFiles disk();

  /** The manifest that was there when this was opened. */
  Optional<Manifest> found();

  /** The last {@link #note} of the run that wrote that manifest, if this machine has it. */
  default Witnessed foundNote() {
    return Witnessed.getDefaultInstance();
  }

  /**
   * Keeps this outside the archive, which may be slow or down. For any one thread. A folder has no
   * quicker place than its manifest.
   */
  default void note(Witnessed witnessed) throws IOException {}

  long freeBytes() throws IOException;

  /** Writes the first manifest, unless an archive has appeared. */
  void create(Manifest manifest) throws IOException;

  /** As {@link #commit}, for a run's first change to an archive that it found. */
  void resume(Manifest manifest) throws IOException;

  /** The one step by which anything joins or leaves the archive. */
  void commit(Manifest manifest) throws IOException;

  /** Throws if it finds that the file has lost a block. */
  void requireWhole(ChangeFile file) throws IOException;

  /** Whether the file takes another block. */
  boolean canGrow(ChangeFile file) throws IOException;

  /** A block that an earlier run left, and with which this empty file must therefore begin. */
  Optional<Encoded> unnamedFirstBlock(ChangeFile file) throws IOException;

  /** Adds a block to a file that {@link #canGrow}, and returns the file's {@code name}. */
  String write(ChangeFile file, ByteBuffer block) throws IOException;

  /** Does the slow part of taking in the work folder's next base, on the thread that copied it. */
  BaseFile stage(BaseFile base) throws IOException;

  /** Commits a manifest that names the base staged last, which leaves the work folder. */
  void commitBase(BaseFile base, Manifest manifest) throws IOException;

  /** Deletes what the durable manifest does not name. */
  void deleteLeftovers(Manifest manifest) throws IOException;
}
