package quarry.meta.namespace.write;

import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/** The settings as they will be once every decided entry is applied. */
final class LeaderSettings {
  private Settings decided;

  LeaderSettings(Settings applied) {
    decided = applied;
  }

  Settings decided() {
    return decided;
  }

  /** Makes the edit in the draft, unless it is refused, and returns the reply. */
  Reply edit(SettingsEdit edit, Draft draft) {
    Settings next;
    try {
      next = edit.apply(decided);
    } catch (SettingsEdit.Refusal e) {
      return Replies.error(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
    if (next.bytes() > Settings.MAX_BYTES) {
      return Replies.error(
          ErrorCode.INVALID_ARGUMENT,
          "the cluster's settings would exceed " + (Settings.MAX_BYTES >> 20) + " MiB");
    }
    set(next, draft);
    return Reply.getDefaultInstance();
  }

  void set(Settings next, Draft draft) {
    decided.changesTo(next).forEach(draft::add);
    decided = next;
  }
}
