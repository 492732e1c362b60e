package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;

/** Each way in tells the callers that may miss data of format level 3 from the others. */
@ExtendWith(SharedCluster.Extension.class)
class OldCallersTest {
  private static final String OBJECT = "'size':5,'etag':'e','location':'YQ=='";

  private final String bucket;
  private final JsonCaller json;

  OldCallersTest(SharedCluster cluster) {
    bucket = cluster.newBucket();
    json = new JsonCaller(cluster.describe().listeners().getFirst(), bucket);
  }

  @Test
  void aJsonPutErasesAttributesOnlyIfItsProgramKnowsOfThem() throws Exception {
    String put = "'key':'k'," + OBJECT;
    String move = "'ops':[{'op':'delete','key':'k'},{'op':'put','key':'to'," + OBJECT + "%s}]";
    json.ok("put", put + ",'attributes':'YWNs'");

    assertThat(json.outcome("put", put)).isEqualTo("400 InvalidArgument");
    assertThat(json.outcome("batch", move.formatted(""))).isEqualTo("400 InvalidArgument");
    assertThat(json.ok("stat", "'key':'k'").at("/object/attributes").asText()).isEqualTo("YWNs");

    json.ok("batch", move.formatted(",'attributes':''"));
    for (String knowing : new String[] {",'attributes':''", ",'objectModel':true"}) {
      json.ok("put", put + ",'attributes':'YWNs'");
      json.ok("put", put + knowing);
      assertThat(json.ok("stat", "'key':'k'").get("object").has("attributes")).isFalse();
    }
  }

  @Test
  void eachPutOfABatchIsJudgedByItsOwnFields() throws Exception {
    String other = "'ops':[{'op':'put','key':'other','size':1,'etag':'o','attributes':'YQ=='},";
    String putBack = "{'op':'put','key':'k'," + OBJECT + "%s}";
    String move = "{'op':'delete','key':'k'},{'op':'put','key':'to'," + OBJECT + "%s}";
    String plain = ",{'op':'put','key':'plain','size':1,'etag':'p'}]";
    for (String ops : new String[] {other + putBack + plain, other + move + plain}) {
      json.ok("put", "'key':'k','attributes':'YWNs'," + OBJECT);

      assertThat(json.outcome("batch", ops.formatted(""))).isEqualTo("400 InvalidArgument");
      json.ok("batch", ops.formatted(",'attributes':''"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.UNKNOWN, FormatLevel.SECOND, FormatLevel.THIRD})
  void aNativeCallerThatNamesNoSupportedReleaseMayStatARecordButNotCopyOrChangeIt(int level)
      throws Exception {
    long index = json.ok("put", "'key':'k','attributes':'YWNs'," + OBJECT).get("index").asLong();
    Request.Builder stat = Request.newBuilder();
    stat.getStatBuilder().setBucket(bucket).setKey(ByteString.copyFromUtf8("k"));
    Request.Builder scan = Request.newBuilder();
    scan.getScanBuilder().setFrom(ByteString.copyFromUtf8(bucket + "\0")).setFullRecords(true);
    Request.Builder entries = Request.newBuilder();
    entries.getReadChangesBuilder().setAfterIndex(index - 1).setFullEntries(true);
    Request.Builder delete = Request.newBuilder();
    delete.getWriteBuilder().setBucket(bucket).getDeleteBuilder().setKey(stat.getStat().getKey());

    try (NativeSocket old =
        new NativeSocket(SocketFactory.getDefault(), json.node().address(), level)) {
      for (Request.Builder refused : List.of(scan, entries, delete)) {
        assertThat(old.ask(refused).getMessage()).endsWith("upgrade it to 0.5.0 or later");
      }
      assertThat(old.ask(stat).getError()).isEqualTo(ErrorCode.OK);
    }
  }
}
