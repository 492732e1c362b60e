package quarry.meta.ledgerview.sql.periods;

import java.sql.SQLException;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * Sees each statement of one writer's transaction, so that no writer has to think of {@link
 * Evidence}. That is mended before it is first read or written, and what was written is sealed.
 */
public final class EvidenceGuard implements Sql.Guard {
  private static final Pattern WRITE =
      Pattern.compile("(?i)\\b(?:INSERT\\s+INTO|UPDATE|DELETE\\s+FROM)\\s+(\\w+)");

  /** Not {@code ledgerview_meta}, which is read to learn whether there is any evidence. */
  private static final Pattern READ =
      Pattern.compile(
          "\\b(?:%s|%s)\\b".formatted(BillingSchema.METER, String.join("|", Evidence.TABLES)));

  private final Evidence evidence;
  private final Set<Evidence.Part> written = EnumSet.noneOf(Evidence.Part.class);
  private boolean isMended;

  public EvidenceGuard(Sql sql) {
    this.evidence = new Evidence(sql);
  }

  @Override
  public void before(String statement) throws SQLException {
    for (Matcher write = WRITE.matcher(statement); write.find(); ) {
      beforeWriteTo(write.group(1));
    }
    if (!isMended && READ.matcher(statement).find()) {
      evidence.mend();
      isMended = true;
    }
  }

  private void beforeWriteTo(String name) throws SQLException {
    for (Evidence.Part part : Evidence.Part.values()) {
      if (part.tables.stream().anyMatch(table -> table.name().equals(name))) {
        if (written.isEmpty()) {
          evidence.lockAndMend();
          isMended = true;
        }
        written.add(part);
      }
    }
  }

  /** A part that was not written is not sealed, since it may have been damaged meanwhile. */
  public void beforeCommit() throws SQLException {
    if (!written.isEmpty()) {
      evidence.seal(written);
    }
  }
}
