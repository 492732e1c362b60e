package quarry.meta.server.access;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.gateway.Credentials;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.Revocations;

/** Decides who may connect to this node, and what they may do. Thread-safe, and never blocks. */
public interface Access extends AutoCloseable {
  /** The kinds of connection that a node has. */
  enum Link {
    NATIVE_IN,
    HTTP_IN,
    PEER_OUT
  }

  /**
   * Reads what earlier starts kept in the data folder, which must be open, and keeps news there.
   * Alone of these methods, it blocks.
   *
   * @param watermarkFolder a voter's, which outlasts its data folder
   */
  void keepIn(Path dataFolder, @Nullable Path watermarkFolder) throws IOException;

  /**
   * Ties this to the node's replica, before any request is served. Returns the handler, with the
   * requests about credentials added to it.
   */
  RequestHandler attach(ClusterState cluster, RequestHandler requests);

  /** Adds the first handlers of a new connection. */
  void protect(Link link, ChannelPipeline pipeline);

  /**
   * Judges the other end of a native connection, once its first frame has arrived.
   *
   * @param nodeId the node that it says it is, or null for a client
   * @return why it is refused, or null
   */
  @Nullable String admit(Channel channel, @Nullable String nodeId);

  /** Whether a node admitted under this id has a voter's credentials. */
  boolean isVoter(String nodeId);

  /** Whether this node's own certificate, if it has one, is valid at a time. */
  boolean isCertifiedAt(long millis);

  /** Whether an admitted client is known to be a node. */
  boolean isNode(Channel channel);

  /** Whether an admitted client has shown an admin's credential. */
  boolean isAdmin(Channel channel);

  /** Whether a caller that {@link #admit} refused is a client whose credential is revoked. */
  boolean isRevokedClient(Channel channel);

  /** Limits an admitted client to its rights, and names it in its requests. */
  RequestHandler restrict(Channel channel, RequestHandler requests);

  /** The callers of the HTTP and S3 ports. */
  Credentials httpCredentials();

  /** The names and addresses in this node's certificate, as of the last connection. */
  List<String> hosts();

  /** Gives this node's credentials to the client that forwards writes. */
  QuarryClient.Builder identify(QuarryClient.Builder client);

  /** The signed list of revoked credentials, for each new peer; empty if none is revoked. */
  String revocations();

  /** The signed list, if it is longer than one that a client has. */
  @Nullable Revocations revocationsBeyond(int known);

  /** Takes a peer's list. */
  void offerRevocations(String list);

  /** Names who passes a newer list on to the peers. */
  void onRevocations(Runnable spread);

  @Override
  void close();
}
