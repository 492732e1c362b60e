package quarry.meta.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * Sorts out rows whose batch the cluster refused for a storage class. A class in an export was
 * known to a cluster, so it is added. Anywhere else it may be a slip, and would become a line on a
 * bill. Blocks, so never for an event loop.
 */
final class ClassAdmission {
  private static final String REMEDY = "have an admin add it with 'quarry-meta storage-class add'";

  private final ClusterAdmin admin;
  private final Set<String> known;
  private final Consumer<String> onAdded;

  /** Asks the cluster which classes it knows now. */
  ClassAdmission(ClusterAdmin admin, Consumer<String> onAdded) {
    this.admin = admin;
    this.known = admin.storageClasses();
    this.onAdded = onAdded;
  }

  /**
   * Returns the keys with the rows that the cluster will now take, and counts the others as bad.
   */
  List<KeyRows> admit(List<KeyRows> keys, ImportCounts tally) {
    List<KeyRows> admitted = new ArrayList<>();
    for (KeyRows key : keys) {
      List<Row> rows = key.rows().stream().filter(row -> admit(row, tally)).toList();
      if (!rows.isEmpty()) {
        admitted.add(new KeyRows(rows, key.slice()));
      }
    }
    return admitted;
  }

  private boolean admit(Row row, ImportCounts tally) {
    String name = StorageClasses.of(row.state().record());
    if (row.export() != null && !known.contains(name)) {
      add(name, row.place());
    }
    if (!known.contains(name)) {
      tally.bad(row.place(), unknown(name) + ". Correct it, or " + REMEDY);
    }
    return known.contains(name);
  }

  /** Stops the import if it may not: without these rows, the export would not be whole. */
  private void add(String name, Place place) {
    try {
      admin.addStorageClass(name);
    } catch (QuarryException refused) {
      if (refused.code() != ErrorCode.ACCESS_DENIED) {
        throw refused;
      }
      String message = unknown(name) + ". Import with an admin's credentials, or " + REMEDY;
      throw QuarryException.of(
          Reply.newBuilder().setError(refused.code()).setMessage(place.say(message)).build());
    }
    known.add(name);
    onAdded.accept(place.say("added the storage class " + Texts.quote(name) + " to the cluster"));
  }

  private static String unknown(String name) {
    return "the cluster knows no storage class " + Texts.quote(name);
  }
}
