package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import quarry.meta.storage.format.Contacts;

/** The nodes that this one last knew. It is only a hint, so one that cannot be read is empty. */
public final class ContactsFile {
  private static final StoredFile<Contacts> FORMAT = new StoredFile<>("QCON", Contacts.parser());

  private final Disk disk;
  private final Path file;

  ContactsFile(DataFolder folder) {
    this.disk = folder.disk();
    this.file = folder.path("quarry-meta.contacts");
  }

  public List<String> read() {
    try {
      return FORMAT.read(file).getAddressesList();
    } catch (IOException e) {
      return List.of();
    }
  }

  public void write(List<String> addresses) throws IOException {
    FORMAT.write(disk, file, Contacts.newBuilder().addAllAddresses(addresses).build());
  }
}
