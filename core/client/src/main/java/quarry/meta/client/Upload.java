package quarry.meta.client;

/** Names a multipart upload. */
public record Upload(String bucket, String key, long id) {}
