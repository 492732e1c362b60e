package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.TreeMap;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.ObjectInfo;
import quarry.meta.protocol.BucketConfigFields;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.BucketConfig;

/** An object or a bucket under the JSON API's field names. */
final class ObjectJson {
  private ObjectJson() {}

  static ObjectNode of(BucketInfo bucket) {
    return Output.object()
        .put("name", bucket.name())
        .put("createdMs", bucket.created().toEpochMilli())
        .put("complete", bucket.complete());
  }

  static ObjectNode of(BucketDetails bucket) {
    ObjectNode json = of(bucket.info());
    if (bucket.isProved()) {
      json.put("proved", true);
    }
    if (bucket.id() != 0) {
      json.put("id", bucket.id());
    }
    bucket
        .totals()
        .ifPresent(totals -> json.put("objects", totals.objects()).put("bytes", totals.bytes()));
    add(json, bucket.toRecord().getConfig());
    if (bucket.usesObjectModel()) {
      json.put("objectModel", true);
    }
    new TreeMap<>(bucket.settings())
        .forEach(
            (name, value) -> json.withObjectProperty("settings").put(name, value.toByteArray()));
    return json;
  }

  static ObjectNode of(BucketConfig config) {
    return add(Output.object().put("id", config.getId()), config);
  }

  private static ObjectNode add(ObjectNode json, BucketConfig config) {
    BucketConfigFields.of(config).forEach(json::putPOJO);
    return json;
  }

  static ObjectNode of(ObjectInfo object) {
    ObjectNode json =
        Output.object()
            .put("key", object.key())
            .put("size", object.size())
            .put("etag", object.etag())
            .put("storageClass", object.storageClass())
            .put("modifiedMs", object.modified().toEpochMilli())
            .put("version", object.version());
    if (object.record().getVersionId() != VersionIds.NULL || object.record().getNullRank() != 0) {
      json.put("versionId", VersionIds.format(object.record().getVersionId()));
    }
    if (object.record().getDeleteMarker()) {
      json.put("isDeleteMarker", true);
    }
    if (object.record().getPartial()) {
      return json;
    }
    if (!object.location().isEmpty()) {
      json.put("location", object.location().toByteArray());
    }
    if (!object.contentType().isEmpty()) {
      json.put("contentType", object.contentType());
    }
    object
        .userMetadata()
        .forEach((name, text) -> json.withObjectProperty("userMetadata").put(name, text));
    if (!object.attributes().isEmpty()) {
      json.put("attributes", object.attributes().toByteArray());
    }
    if (object.record().getUploadId() != 0) {
      json.put("uploadId", Long.toString(object.record().getUploadId()))
          .put("partCount", object.partCount());
    }
    if (object.record().getBodyOmitted()) {
      return json.put("bodyOmitted", true);
    }
    object.body().ifPresent(body -> json.put("body", body.toByteArray()));
    return json;
  }
}
