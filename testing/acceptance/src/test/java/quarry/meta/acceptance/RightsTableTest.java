package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.acceptance.RightsTable.Caller;
import quarry.meta.acceptance.RightsTable.Row;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.security.Grant;
import quarry.meta.security.Role;

/** The part of {@link RightsTest} that needs no cluster. */
class RightsTableTest {
  @Test
  void everyOperationAndRoleIsInTheTable() {
    List<FieldDescriptor> listed = new ArrayList<>();
    for (Row row : RightsTable.ROWS) {
      Request request = row.request(RightsTable.OWN);
      for (Message part : List.of(request, request.getWrite(), request.getAdmin())) {
        listed.addAll(part.getAllFields().keySet());
      }
    }
    assertThat(
            Stream.of(Request.getDescriptor(), Write.getDescriptor(), Admin.getDescriptor())
                .flatMap(message -> message.getRealOneofs().stream())
                .flatMap(choice -> choice.getFields().stream()))
        .as("give a new operation a row in RightsTable")
        .isSubsetOf(listed);
    assertThat(RightsTable.CALLERS).extracting(Caller::role).contains(Role.values());
  }

  @Test
  void eachGrantPermitsWhatTheTableSays() {
    for (Caller caller : RightsTable.CALLERS) {
      Grant grant = new Grant(caller.name(), caller.role(), "", caller.buckets(), "");
      for (Row row : RightsTable.ROWS) {
        for (String bucket : List.of(RightsTable.OWN, RightsTable.OTHER)) {
          assertThat(grant.permits(row.request(bucket)))
              .as("%s: %s in %s", caller.name(), row, bucket)
              .isEqualTo(row.isOpenTo(caller, bucket));
        }
      }
    }
  }
}
