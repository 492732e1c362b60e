package quarry.meta.faults.workload;

/** A client, whose own thread calls it over and over. */
interface Actor {
  void step() throws InterruptedException;
}
