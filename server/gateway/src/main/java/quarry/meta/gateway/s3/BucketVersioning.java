package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import javax.xml.stream.XMLStreamException;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.Versioning;

/** A bucket's {@code VersioningConfiguration}. */
final class BucketVersioning {
  private static final String ROOT = "VersioningConfiguration";

  private BucketVersioning() {}

  static void get(S3Call call) {
    StatBucket.Builder stat =
        StatBucket.newBuilder().setBucket(call.request().bucket()).setDetails(true);
    call.ask(
        Request.newBuilder().setStatBucket(stat),
        body -> {
          String status =
              switch (BucketRecord.parseFrom(body).getConfig().getVersioning()) {
                case VERSIONING_ENABLED -> "Enabled";
                case VERSIONING_SUSPENDED -> "Suspended";
                case UNVERSIONED, UNRECOGNIZED -> null;
              };
          call.respond(Xml.result(ROOT).element("Status", status).finish(HttpResponseStatus.OK));
        });
  }

  static Versioning parse(byte[] body) {
    return XmlBody.parse(body, ROOT, BucketVersioning::read);
  }

  private static Versioning read(XmlBody xml) throws XMLStreamException {
    String status = "";
    while (xml.nextChild()) {
      if (xml.name().equals("Status") && status.isEmpty()) {
        status = xml.text().strip();
      } else if (!xml.name().equals("MfaDelete")) {
        throw XmlBody.malformed("unexpected <" + xml.name() + ">");
      } else if (!xml.text().strip().equals("Disabled")) {
        throw Refusal.notImplemented("MFA delete");
      }
    }
    return switch (status) {
      case "Enabled" -> Versioning.VERSIONING_ENABLED;
      case "Suspended" -> Versioning.VERSIONING_SUSPENDED;
      default -> throw XmlBody.malformed("<Status> must be Enabled or Suspended");
    };
  }
}
