package quarry.meta.gateway.json;

import java.util.Arrays;
import java.util.List;
import quarry.meta.protocol.wire.Change;

/** The kinds of change, as JSON and {@code watch} name them. */
public final class KindNames {
  private KindNames() {}

  public static String of(Change change) {
    return of(change.getKind(), change.hasAfter());
  }

  /** Passes over other names, which a reader may know from a later release. */
  static List<Change.Kind> parse(List<String> names) {
    List<Change.Kind> kinds =
        Arrays.stream(Change.Kind.values())
            .filter(kind -> kind != Change.Kind.UNRECOGNIZED)
            .filter(kind -> names.contains(of(kind, true)) && names.contains(of(kind, false)))
            .toList();
    if (!kinds.contains(Change.Kind.OBJECT)) {
      throw Fields.wrong("knownKinds", "a list with at least \"put\" and \"delete\"");
    }
    return kinds;
  }

  private static String of(Change.Kind kind, boolean leavesRecord) {
    return switch (kind) {
      case OBJECT -> leavesRecord ? "put" : "delete";
      case BUCKET_CREATED -> "create-bucket";
      case BUCKET_UPDATED -> "update-bucket";
      case BUCKET_DELETED -> "delete-bucket";
      case UPLOAD -> "upload";
      case PARTS_FREED -> "parts-freed";
      case OLD_VERSION -> "old-version";
      case UNRECOGNIZED -> throw new IllegalArgumentException("a change of an unknown kind");
    };
  }
}
