package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;

/** The S3 operations that are served, and what selects each. {@link Member} has what they take. */
enum Operation {
  HEAD_OBJECT("HeadObject", "HEAD", Resource.OBJECT, null),
  GET_OBJECT("GetObject", "GET", Resource.OBJECT, null),
  PUT_OBJECT("PutObject", "PUT", Resource.OBJECT, null),
  DELETE_OBJECT("DeleteObject", "DELETE", Resource.OBJECT, null),
  DELETE_OBJECTS("DeleteObjects", "POST", Resource.BUCKET, "delete"),
  LIST_OBJECTS_V2("ListObjectsV2", "GET", Resource.BUCKET, "list-type"),
  LIST_VERSIONS("ListObjectVersions", "GET", Resource.BUCKET, "versions"),
  GET_LOCATION("GetBucketLocation", "GET", Resource.BUCKET, "location"),
  GET_VERSIONING("GetBucketVersioning", "GET", Resource.BUCKET, "versioning"),
  // After every other GET of a bucket, since the first that fits is taken.
  LIST_OBJECTS("ListObjects", "GET", Resource.BUCKET, null),
  HEAD_BUCKET("HeadBucket", "HEAD", Resource.BUCKET, null),
  CREATE_BUCKET("CreateBucket", "PUT", Resource.BUCKET, null),
  DELETE_BUCKET("DeleteBucket", "DELETE", Resource.BUCKET, null),
  LIST_BUCKETS("ListBuckets", "GET", Resource.SERVICE, null);

  private enum Resource {
    SERVICE,
    BUCKET,
    OBJECT
  }

  private static final List<Operation> ALL = List.of(values());

  private final String apiName;
  private final String method;
  private final Resource resource;

  /** The parameter that tells it from other operations with the same method and resource. */
  private final @Nullable String selector;

  Operation(String apiName, String method, Resource resource, @Nullable String selector) {
    this.apiName = apiName;
    this.method = method;
    this.resource = resource;
    this.selector = selector;
  }

  static Operation of(HttpMethod method, Target target) {
    Resource resource =
        target.bucket().isEmpty()
            ? Resource.SERVICE
            : target.key().isEmpty() ? Resource.BUCKET : Resource.OBJECT;
    for (Operation operation : ALL) {
      if (operation.resource == resource
          && operation.method.equals(method.name())
          && (operation.selector == null || target.parameter(operation.selector) != null)) {
        return operation;
      }
    }
    if (method.equals(HttpMethod.POST) && resource != Resource.SERVICE) {
      throw Refusal.notImplemented("multipart uploads, forms, or any POST but DeleteObjects");
    }
    throw new Refusal(405, "MethodNotAllowed", "S3 has no such operation on this resource");
  }

  boolean takesBody() {
    return this == PUT_OBJECT || this == DELETE_OBJECTS || this == CREATE_BUCKET;
  }

  @Override
  public String toString() {
    return apiName;
  }
}
