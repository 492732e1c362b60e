package quarry.meta.namespace;

import com.google.protobuf.ByteString;

/** What a {@link WritePipeline} proposed, with the log index at which it was committed. */
public record LoggedPayload(long index, ByteString bytes) {}
