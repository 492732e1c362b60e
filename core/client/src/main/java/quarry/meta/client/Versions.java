package quarry.meta.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.StatVersion;
import quarry.meta.protocol.wire.VersionPage;

/**
 * Blocking reads of the versions that a bucket keeps once {@link BucketUpdate#enableVersioning} has
 * been called. An object that was written while versioning was not enabled has the id "null". A
 * text that is no id throws {@link IllegalArgumentException}. Needs format level 4. Thread-safe.
 */
public final class Versions {
  private final Scope scope;
  private final long pinId;

  Versions(Scope scope, long pinId) {
    this.scope = scope;
    this.pinId = pinId;
  }

  /**
   * Looks up one version, which may be a delete marker. A missing bucket is an error, and a missing
   * version is not.
   */
  public Indexed<Optional<ObjectVersion>> stat(String bucket, String key, String versionId) {
    StatVersion.Builder stat =
        StatVersion.newBuilder()
            .setBucket(bucket)
            .setKey(Utf8.encode(key))
            .setVersionId(VersionIds.parse(versionId))
            .setPinId(pinId);
    return scope.await(
        () ->
            scope.read(
                scope.newRead().setStatVersion(stat),
                (reply, from) -> new Indexed<>(reply.getIndex(), versionIn(key, reply)),
                true));
  }

  /**
   * Fetches one page.
   *
   * @throws IllegalArgumentException if the query has a glob, a time or a range
   */
  public VersionListPage list(ListQuery query) {
    return list(query, false);
  }

  private VersionListPage list(ListQuery query, boolean includesStart) {
    ListObjects asked = query.wire;
    if (Operations.isFiltered(asked)) {
      throw new IllegalArgumentException("A listing of versions takes no glob, time or range");
    }
    ListVersions.Builder list =
        ListVersions.newBuilder()
            .setBucket(asked.getBucket())
            .setPrefix(asked.getPrefix())
            .setDelimiter(asked.getDelimiter())
            .setStartAfter(asked.getStartAfter())
            .setMaxKeys(Limits.pageKeys(asked))
            .setContinuationToken(asked.getContinuationToken())
            .setFullRecords(asked.getFullRecords())
            .setPinId(pinId);
    if (includesStart) {
      list.setAfterVersionId(Long.MAX_VALUE);
    }
    // As in Session.list, the page is decoded on the caller's thread.
    Reply reply =
        scope.await(() -> scope.read(scope.newRead().setListVersions(list), (page, from) -> page));
    try {
      VersionPage page = VersionPage.parseFrom(reply.getBody());
      return new VersionListPage(
          reply.getIndex(),
          page.getVersionsList().stream().map(ObjectInfo::of).map(ObjectVersion::new).toList(),
          page.getPrefixesList().stream().map(ByteString::toStringUtf8).toList(),
          page.getContinuationToken());
    } catch (InvalidProtocolBufferException e) {
      throw new CompletionException(e);
    }
  }

  /** Walks all pages. Writes may fall between them; {@link Snapshot#versions} prevents that. */
  public Iterable<VersionListPage> listAll(ListQuery query) {
    return listAll(query, false);
  }

  /** As {@link #listAll}, but it starts at this key's newest version, or else at the next key. */
  public Iterable<VersionListPage> listAllFrom(ListQuery query, String key) {
    return listAll(query.startAfter(key), true);
  }

  private Iterable<VersionListPage> listAll(ListQuery query, boolean includesStart) {
    return () ->
        new Pages<VersionListPage>(
            last ->
                list(
                    last == null ? query : query.continuationToken(last.continuationToken()),
                    includesStart),
            VersionListPage::hasMore);
  }

  private static Optional<ObjectVersion> versionIn(String key, Reply reply)
      throws InvalidProtocolBufferException {
    if (reply.getCause() == Cause.NO_SUCH_VERSION) {
      return Optional.empty();
    }
    Reply found = reply.getCause() == Cause.DELETE_MARKER ? reply : Scope.checked(reply);
    return Optional.of(
        new ObjectVersion(new ObjectInfo(key, ObjectRecord.parseFrom(found.getBody()))));
  }
}
