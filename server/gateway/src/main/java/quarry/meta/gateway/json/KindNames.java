package quarry.meta.gateway.json;

import java.util.Arrays;
import java.util.List;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Request;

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

  /**
   * A displaced record, or full records under a pin, can serve to free blobs. So they come from a
   * versioned bucket only if the caller says that it knows old versions.
   */
  static void markCallerWithoutVersions(Fields in, Request.Builder request) {
    boolean takesKinds =
        switch (request.getWrite().getKindCase()) {
          case PUT, DELETE, RENAME, COPY, BATCH -> true;
          default -> request.hasScan() || request.hasListObjects();
        };
    if (takesKinds) {
      boolean knowsVersions =
          in.has("knownKinds") && parse(in.texts("knownKinds")).contains(Change.Kind.OLD_VERSION);
      ListObjects list = request.getListObjects();
      boolean mayFree =
          request.getWrite().getReturnPrevious()
              || request.getScan().getFullRecords()
              || (list.getFullRecords() && list.getPinId() != 0);
      request.setCallerPredatesVersions(mayFree && !knowsVersions);
    }
  }
}
