package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.Objects;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.UnwatchedTime;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Pins the lasting view that it is run on, on a worker. */
record OpenPinRead(Request request, Pins pins, OrderedStore store) implements Read {
  @Override
  public Reply attempt(ReadContext context) {
    NamespaceView view = context.view();
    OpenPin asked = request.getOpenPin();
    ByteString bucket = asked.getBucketBytes();
    if (!bucket.isEmpty() && view.rows().get(Keys.bucket(bucket)) == null) {
      return ReadReplies.noSuchBucket(view.index());
    }
    boolean limited = request.getCallerBucketsCount() > 0;
    long leaseMs = Integer.toUnsignedLong(asked.getLeaseMs());
    long id = pins.open(view, leaseMs, request.getCallerKeyId(), limited);
    if (id == 0 && leaseMs == Limits.MIN_PIN_LEASE.toMillis()) {
      id = Pins.NEVER_HELD;
    } else if (id == 0) {
      return Replies.NO_ROOM_FOR_PIN;
    } else if (asked.getObjectModel()) {
      pins.allowObjectModel(id);
    }
    Totals totals = view.position().totals();
    Pin.Builder pin = Pin.newBuilder().setPinId(id).setLimited(limited).setTimeMs(totals.timeMs());
    if (!bucket.isEmpty()) {
      PrefixRange prefix = PrefixRange.of(bucket, asked.getPrefix());
      pin.setFrom(PrefixRange.positionOf(prefix.from())).setTo(PrefixRange.positionOf(prefix.to()));
      pin.addAllSplits(PrefixSplits.of(view.rows(), prefix, asked.getRanges()));
    } else if (!limited) {
      pin.addAllSplits(Scans.splits(store, asked.getRanges()));
    }
    // These figures, like the whole namespace's splits, are about other buckets too.
    if (!limited) {
      pin.setEstimatedObjects(totals.objects()).setDigest(totals.digest());
      pin.putAllSettings(view.settings().ofData());
      pin.setOldReset(
          Objects.requireNonNullElse(view.settings().get(TimeReset.OLD_SETTING), ByteString.EMPTY));
      ByteString unwatched = view.settings().get(UnwatchedTime.SETTING);
      if (unwatched != null) {
        pin.setUnwatchedTime(unwatched);
      }
      pin.setOtherRowsLevel(OtherRowScans.level(view.rows()));
    } else {
      // The caller's own changes and records have these clocks' times.
      view.settings()
          .ofData()
          .forEach(
              (name, value) -> {
                if (name.equals(ClockDoubt.SETTING) || name.startsWith(TimeReset.PREFIX)) {
                  pin.putSettings(name, value);
                }
              });
    }
    return Replies.ok(view.index(), pin.build());
  }
}
