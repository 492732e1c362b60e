// PagePool's protocol under the C++ memory model, whose acquire and release Java shares.
// g++ -O2 -w page-pool-model.cpp && ./a.out [ORDERING_TO_LEAVE_OUT]. It needs Debian's relacy-dev.
#include <relacy/relacy.hpp>

static int omit;
static rl::memory_order unless(int which, rl::memory_order order) {
  return omit == which ? rl::mo_relaxed : order;
}

// One frame of two words. Page 0 is in it, changes in place, is evicted, and page 1 takes the frame.
struct Pool : rl::test_suite<Pool, 3> {
  rl::atomic<int> table[2], stamp, word[2];
  rl::mutex lock;
  rl::var<bool> isFree;

  void before() {
    table[0]($) = 1, table[1]($) = 0, stamp($) = 0, word[0]($) = word[1]($) = 10, isFree($) = false;
  }

  void fill(int value) {
    if (omit != 1) rl::atomic_thread_fence(rl::mo_release, $);
    for (auto &each : word) each.store(value, rl::mo_relaxed, $);
  }

  void leaveTable() {
    table[0].store(0, rl::mo_release, $);
    stamp.fetch_add(1, rl::mo_seq_cst, $);
  }

  void read(int page) {
    if (!table[page].load(unless(2, rl::mo_acquire), $)) return;
    int seen = stamp.load(unless(3, rl::mo_acquire), $);
    if (omit != 4 && !table[page].load(unless(2, rl::mo_acquire), $)) return;
    int first = word[0].load(rl::mo_relaxed, $), second = word[1].load(rl::mo_relaxed, $);
    if (omit != 5) rl::atomic_thread_fence(rl::mo_acquire, $);
    if (stamp.load(rl::mo_acquire, $) == seen) RL_ASSERT(first == second && first / 10 == page + 1);
  }

  void thread(unsigned which) {
    if (which == 0) { // change, and then drop
      lock.lock($);
      leaveTable(), fill(11), table[0].store(1, rl::mo_release, $);
      leaveTable(), isFree($) = true;
      lock.unlock($);
    } else if (which == 1) { // put
      lock.lock($);
      bool claimed = isFree($);
      lock.unlock($);
      if (claimed) fill(20), table[1].store(1, unless(6, rl::mo_release), $);
    } else {
      read(rl::rand(2));
    }
  }
};

int main(int count, char **arguments) {
  omit = count > 1 ? atoi(arguments[1]) : 0;
  rl::test_params settings;
  settings.iteration_count = 5000000;
  return !rl::simulate<Pool>(settings);
}
