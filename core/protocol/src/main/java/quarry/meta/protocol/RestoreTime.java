package quarry.meta.protocol;

/** A setting in which release 0.5.0 kept the times of restores. Its archives still carry it. */
public final class RestoreTime {
  public static final String SETTING = "time-restored";

  private RestoreTime() {}
}
