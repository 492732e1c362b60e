package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/** Keeps writes to the {@link KnownClasses}, from format level 2. */
final class ClassRules {
  private final LeaderSettings settings;

  ClassRules(LeaderSettings settings) {
    this.settings = settings;
  }

  boolean needsSurvey() {
    return !KnownClasses.hasSurveyEnded(settings.decided());
  }

  /** Returns the refusal of a write that names an unknown class, or else null. */
  @Nullable Reply refusalOf(PendingWrite attempt, Draft draft) {
    if (draft.objects() == 0 && needsSurvey()) {
      settings.set(KnownClasses.withSurveyAt(settings.decided(), ByteString.EMPTY), draft);
    }
    for (String name : attempt.otherClasses) {
      if (!KnownClasses.has(settings.decided(), name) && !needsSurvey()) {
        String message =
            "the cluster knows no storage class "
                + Texts.quote(name)
                + "; an admin can add it with 'storage-class add'";
        return Replies.error(ErrorCode.INVALID_ARGUMENT, message).toBuilder()
            .setCause(Cause.UNKNOWN_STORAGE_CLASS)
            .build();
      }
    }
    return null;
  }

  /** Makes known the classes of a write's records, while the survey could miss them. */
  void onWritten(List<Effect> effects, Draft draft) {
    if (!needsSurvey()) {
      return;
    }
    for (Effect effect : effects) {
      byte[] record = effect.after();
      if (record != null && effect.key().bytes()[0] == Keys.OBJECT) {
        String name = Records.storageClass(record, record.length);
        if (!KnownClasses.has(settings.decided(), name)) {
          settings.set(KnownClasses.withStored(settings.decided(), Set.of(name)), draft);
        }
      }
    }
  }
}
