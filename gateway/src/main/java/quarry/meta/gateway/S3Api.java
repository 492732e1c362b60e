package quarry.meta.gateway;

import io.netty.channel.ChannelPipeline;
import java.time.InstantSource;
import quarry.meta.gateway.http.HttpConnection;
import quarry.meta.gateway.s3.S3FrontEnd;
import quarry.meta.protocol.RequestHandler;

/** A node's S3 port. Thread-safe. */
public final class S3Api {
  /** The largest body is that of DeleteObjects: this fits 1,000 longest keys and their markup. */
  private static final int MAX_BODY_BYTES = 2 << 20;

  private final RequestHandler handler;
  private final Credentials credentials;
  private final InstantSource clock;

  /** The handler must forward writes to the leader. The clock judges the age of signatures. */
  public S3Api(RequestHandler handler, Credentials credentials, InstantSource clock) {
    this.handler = handler;
    this.credentials = credentials;
    this.clock = clock;
  }

  /** Serves a new connection. Add TLS to the pipeline first. */
  public void install(ChannelPipeline pipeline) {
    S3FrontEnd frontEnd = new S3FrontEnd(credentials, clock);
    HttpConnection.install(pipeline, handler, frontEnd, MAX_BODY_BYTES, S3FrontEnd::tooLarge);
  }
}
