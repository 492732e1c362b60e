package quarry.meta.ledgerview.billing;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The accounts of some buckets. It is stored in protobuf's encodings, without tags: for each
 * account its bucket, or an empty name for the same as before; the number of its class, followed by
 * the name if the page has not had that yet; and then the {@link Account}. Part of the format.
 */
final class AccountPage {
  /** Each bucket's first account. */
  private final Map<String, Account> buckets = new HashMap<>();

  Account accountOf(String bucket, String storageClass) {
    Account first = buckets.get(bucket);
    for (Account account = first; account != null; account = account.next) {
      if (account.storageClass.equals(storageClass)) {
        return account;
      }
    }
    // A cluster has few classes, and one copy of each name stays in the processor's cache.
    Account added = new Account(storageClass.intern(), first);
    buckets.put(bucket, added);
    return added;
  }

  Set<String> buckets() {
    return buckets.keySet();
  }

  /** In order of class. */
  List<Account> accountsOf(String bucket) {
    List<Account> accounts = new ArrayList<>();
    for (Account account = buckets.get(bucket); account != null; account = account.next) {
      accounts.add(account);
    }
    accounts.sort(Comparator.comparing(account -> account.storageClass));
    return accounts;
  }

  /** Starts a period, and returns whether that changed anything. */
  boolean restart(boolean dropEmpty) {
    boolean changed = false;
    for (var each = buckets.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<String, Account> bucket = each.next();
      Account kept = null;
      for (Account account = bucket.getValue(), next; account != null; account = next) {
        next = account.next;
        changed |= account.restart();
        if (dropEmpty && account.isEmpty()) {
          changed = true;
        } else {
          account.next = kept;
          kept = account;
        }
      }
      if (kept == null) {
        each.remove();
      } else {
        bucket.setValue(kept);
      }
    }
    return changed;
  }

  ByteString encode() {
    ByteString.Output bytes = ByteString.newOutput();
    List<String> classes = new ArrayList<>();
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      for (Map.Entry<String, Account> bucket : buckets.entrySet()) {
        String name = bucket.getKey();
        for (Account account = bucket.getValue(); account != null; account = account.next) {
          out.writeStringNoTag(name);
          name = "";
          int number = classes.indexOf(account.storageClass);
          out.writeUInt32NoTag(number < 0 ? classes.size() : number);
          if (number < 0) {
            classes.add(account.storageClass);
            out.writeStringNoTag(account.storageClass);
          }
          account.write(out);
        }
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  void decode(ByteString bytes) {
    List<String> classes = new ArrayList<>();
    String bucket = "";
    try {
      for (CodedInputStream in = bytes.newCodedInput(); !in.isAtEnd(); ) {
        String name = in.readString();
        bucket = name.isEmpty() ? bucket : name;
        int number = in.readUInt32();
        if (number == classes.size()) {
          classes.add(in.readString());
        }
        accountOf(bucket, classes.get(number)).read(in);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
