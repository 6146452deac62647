#include "io/name_cache.h"

#include <deque>
#include <map>
#include <mutex>
#include <thread>

namespace touchline::io {

struct name_cache::state {
  using clock = std::chrono::steady_clock;
  struct entry {
    addresses found;
    clock::time_point due;  // for a refresh
  };

  static auto key_of(const endpoint& where) { return std::pair(where.host, where.port); }

  addresses look_up_now(const endpoint& where) {
    addresses found = resolve(where);
    const std::scoped_lock held(lock);
    entry& kept = entries[key_of(where)];
    kept = {found.empty() ? std::move(kept.found) : std::move(found), clock::now() + refresh_after};
    return kept.found;
  }

  void refresh_all() {
    for (std::unique_lock held(lock); !stale.empty(); stale.pop_front()) {
      const endpoint next = stale.front();
      held.unlock();
      look_up_now(next);
      held.lock();
    }
  }

  resolver resolve;
  std::chrono::milliseconds refresh_after;
  std::mutex lock;
  std::map<std::pair<std::string, decltype(endpoint::port)>, entry> entries;
  std::deque<endpoint> stale;  // a thread runs while there are any
};

name_cache::name_cache(resolver resolve, std::chrono::milliseconds refresh_after)
    : state_(std::make_shared<state>(std::move(resolve), refresh_after)) {}

name_cache& name_cache::shared() {
  static name_cache cache(look_up, std::chrono::seconds(1));
  return cache;
}

name_cache::addresses name_cache::known(const endpoint& where) {
  const std::scoped_lock held(state_->lock);
  const auto kept = state_->entries.find(state::key_of(where));
  if (kept == state_->entries.end() || kept->second.found.empty()) {
    return {};
  }
  if (state::clock::now() >= kept->second.due) {
    kept->second.due = state::clock::time_point::max();
    state_->stale.push_back(where);
    if (state_->stale.size() == 1) {
      // A look-up cannot be interrupted, and nobody is to wait for this one.
      std::thread(&state::refresh_all, state_).detach();
    }
  }
  return kept->second.found;
}

name_cache::addresses name_cache::find(const endpoint& where) {
  addresses found = known(where);
  return found.empty() ? state_->look_up_now(where) : found;
}

}  // namespace touchline::io
