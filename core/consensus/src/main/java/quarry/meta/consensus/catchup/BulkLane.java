package quarry.meta.consensus.catchup;

import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.wire.CatchUpMessage;
import quarry.meta.consensus.wire.PeerMessage;

/** Sends catch-up messages, all on the lane that cannot delay checks or entries. */
record BulkLane(Transport transport) {
  void send(Peer to, CatchUpMessage.Builder message) {
    transport.send(to, Lane.BULK, PeerMessage.newBuilder().setCatchUp(message).build());
  }
}
