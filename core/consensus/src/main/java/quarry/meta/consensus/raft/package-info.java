/**
 * Raft for voters that distrust their disks. {@link quarry.meta.consensus.raft.Raft} is the way in;
 * behind it each role is a type that holds only its own state, and {@link
 * quarry.meta.consensus.raft.Quorum} and {@link quarry.meta.consensus.raft.RollCall} alone decide
 * who counts. No decision that bears on safety reads the clock. Everything runs on the core thread.
 */
@NullMarked
package quarry.meta.consensus.raft;

import org.jspecify.annotations.NullMarked;
