/**
 * What a voter keeps beside its log: term, vote and start id on disk, and the start mark in memory
 * that outlives the process but not the machine.
 */
@NullMarked
package quarry.meta.storage.state;

import org.jspecify.annotations.NullMarked;
