package quarry.meta.namespace.write;

import quarry.meta.namespace.state.Settings;

/** The settings as they will be once every decided entry is applied. */
final class LeaderSettings {
  private Settings decided;

  LeaderSettings(Settings applied) {
    decided = applied;
  }

  Settings decided() {
    return decided;
  }

  void set(Settings next, Draft draft) {
    if (!next.equals(decided)) {
      decided.changesTo(next).forEach(draft::add);
      decided = next;
    }
  }
}
