package quarry.meta.namespace.write;

import quarry.meta.namespace.state.Settings;

/** A change to the cluster's {@link Settings}, which the leader decides in order with writes. */
@FunctionalInterface
public interface SettingsEdit {
  /**
   * Returns what the settings should be. Runs at most once, on the pipeline's thread.
   *
   * @param current with every earlier edit, committed or not; this one commits only if they do
   * @throws Refusal to change nothing, and answer INVALID_ARGUMENT
   */
  Settings apply(Settings current) throws Refusal;

  /** Says why an edit is not made. */
  final class Refusal extends Exception {
    private static final long serialVersionUID = 1;

    public Refusal(String reason) {
      super(reason, null, false, false);
    }
  }
}
