/**
 * Read checks, which make a replica's reads linearizable without trusting a clock.
 *
 * <p>A read waits at the {@link quarry.meta.consensus.check.ReadGate} for a check that started
 * after it arrived. Voters, and the listeners that they feed, gather a check's quorum themselves.
 * Every other listener asks its parent, which merges its children's checks into its own next one.
 */
@NullMarked
package quarry.meta.consensus.check;

import org.jspecify.annotations.NullMarked;
