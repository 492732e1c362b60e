package quarry.meta.requests;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.consensus.StateMachine;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.namespace.LoggedPayload;
import quarry.meta.namespace.Namespace;

/** Hands log entries to a namespace, which may take several steps over them. */
public final class LogApply {
  private LogApply() {}

  /** Does the work of {@link StateMachine#apply}, on the namespace's one applying thread. */
  public static void apply(Namespace namespace, List<Entry> entries, StateMetadata after) {
    List<LoggedPayload> payloads = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.getKind() == Entry.Kind.DATA) {
        payloads.add(new LoggedPayload(entry.getIndex(), entry.getPayload()));
      }
    }
    long lastIndex = after.getPosition().getIndex();
    namespace.apply(
        payloads,
        lastIndex,
        index -> (index == lastIndex ? after : stateAt(index, namespace, entries)).toByteArray());
  }

  private static StateMetadata stateAt(long index, Namespace namespace, List<Entry> entries) {
    long first = entries.getFirst().getIndex();
    List<Entry> step =
        entries.subList((int) (namespace.appliedIndex() + 1 - first), (int) (index + 1 - first));
    try {
      return StateMachine.stateAfter(StateMetadata.parseFrom(namespace.stateMetadata()), step);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
