#include "edge/mirror/mirror.h"

#include "cluster/key_wrap.h"

namespace touchline::edge {
namespace {

/// A blob can come after the seal that names it, and a fetch has given up well within this.
constexpr millis late_blob_ms = 10'000;

template <class T>
void follow_pointer(std::shared_ptr<const T>& own, const std::shared_ptr<const T>& theirs) {
  if (own != theirs) {
    own = util::own_reference(theirs);
  }
}

}  // namespace

mirror::mirror(util::scheduler& clock, util::mailbox& inbox, mirror_source& source)
    : clock_(clock),
      source_(source.address()),
      view_(source.view().self(), source.view().map()),
      self_(clock, inbox, *this) {
  apply(source.subscribe(self_.address()));
  blob_sweep_.every(late_blob_ms, [this] { forget_dropped_blobs(); });
}

void mirror::apply(const mirror_update& update) {
  TOUCHLINE_ASSERT(clock_.runs_here());
  if (update.secrets) {
    secrets_ = *update.secrets;
  }
  time_.adopt(update.time);
  for (const auto& [hash, bytes] : update.blobs) {
    blob& known = blobs_[hash];
    known.at_source = bytes;
    known.named_ms = clock_.now_ms();
  }
  for (const match_update& change : update.matches) {
    apply(change);
  }
  for (const shared_bytes& page : update.revocation_pages) {
    view_.add_page(page);
  }
  if (update.map) {
    view_.adopt(*update.map);
  }
  view_.hear_of_epoch(update.vouched.newest_epoch);
  view_.set_unconfirmed(update.vouched.map_unconfirmed);
  missed_a_rotation_ = update.vouched.missed_a_rotation;
  if (std::exchange(times_, update.vouched.times) != update.vouched.times) {
    feed_review_.once(0, [this] { review_feed(); });
  }
  for (const match_update& change : update.matches) {
    for (std::size_t index = 0; change.is_news && index < watchers_.size(); ++index) {
      watchers_[index](matches_.at(change.id));
    }
  }
}

void mirror::apply(const match_update& change) {
  feed::match& own = matches_[change.id];
  if (change.info) {
    own.info = *change.info;
    own.ending = change.ending;
    names_.add(own.info);
  }
  std::ranges::transform(change.new_seals, std::back_inserter(own.seals),
                         util::own_reference<const feed::held_seal>);
  TOUCHLINE_ASSERT(own.seals.size() >= change.seals_kept);
  own.seals.erase(own.seals.begin(), own.seals.end() - static_cast<std::ptrdiff_t>(change.seals_kept));
  follow_pointer(own.open, change.open);
  follow_pointer(own.newest_init, change.newest_init);
  std::erase_if(own.recalled, [&](const auto& each) { return !change.recalled.contains(each.first); });
  for (const auto& [number, page] : change.recalled) {
    if (!own.recalled.contains(number)) {
      std::ranges::transform(page, std::back_inserter(own.recalled[number]),
                             util::own_reference<const feed::held_seal>);
    }
  }
}

bool mirror::cut_off() const {
  return clock_.now_ms() > std::max(times_.current_until_ms, times_.in_touch_until_ms);
}

void mirror::review_feed() {
  const millis now_ms = clock_.now_ms();
  const bool is_current = now_ms <= times_.current_until_ms;
  const millis until_ms = is_current ? times_.current_until_ms : times_.in_touch_until_ms;
  const bool is_cut_off = now_ms > until_ms;
  if (!is_cut_off) {  // in two steps, so that updates which are waiting then come first
    feed_review_.once(until_ms + 1 - now_ms, [this] { feed_review_.once(0, [this] { review_feed(); }); });
  }
  const bool changed = is_current != was_current_ || is_cut_off != was_cut_off_;
  was_current_ = is_current;
  was_cut_off_ = is_cut_off;
  for (std::size_t index = 0; changed && index < feed_watchers_.size(); ++index) {
    feed_watchers_[index]();
  }
}

void mirror::watch(std::function<void(const feed::match&)> on_change) {
  watchers_.push_back(std::move(on_change));
}

void mirror::watch_feed(std::function<void()> on_change) {
  feed_watchers_.push_back(std::move(on_change));
}

const feed::match* mirror::find(match_id id) const {
  const auto found = matches_.find(id);
  return found == matches_.end() ? nullptr : &found->second;
}

const feed::match* mirror::find(std::string_view name) const {
  const std::optional<match_id> id = names_.find(name);
  const feed::match* named = id ? find(*id) : nullptr;
  return named == nullptr || named->info.deleted() ? nullptr : named;
}

std::optional<std::string> mirror::unwrap(const model::content_key& key) const {
  return cluster::unwrap_key(secrets_, key.wrapped());
}

shared_bytes mirror::held(std::string_view hash) const {
  const auto found = blobs_.find(absl::string_view(hash.data(), hash.size()));
  if (found == blobs_.end()) {
    return nullptr;
  }
  shared_bytes bytes = found->second.own.lock();
  if (!bytes) {
    bytes = util::own_reference(found->second.at_source.lock());
    found->second.own = bytes;
  }
  return bytes;
}

void mirror::forget_dropped_blobs() {
  absl::erase_if(blobs_, [oldest_ms = clock_.now_ms() - late_blob_ms](const auto& each) {
    return each.second.at_source.expired() && each.second.named_ms < oldest_ms;
  });
}

void mirror::ask(question asked, answer done) {
  TOUCHLINE_ASSERT(clock_.runs_here());
  awaited_[++asked_] = std::move(done);
  source_.post([asked = std::move(asked), id = asked_, back = self_.address()](mirror_source& source) {
    asked(source.feed(), [&source, id, back](feed::archive::outcome result, const shared_bytes& bytes) {
      source.publish();
      back.post([id, result, bytes](mirror& own) { own.awaited_.extract(id).mapped()(result, bytes); });
    });
  });
}

void mirror::fetch_by(fetcher how, const std::string& hash, std::function<void(shared_bytes)> done) {
  if (shared_bytes bytes = held(hash)) {
    done(std::move(bytes));
    return;
  }
  ask(
      [how, hash](feed::edge_feed& feed, answer reply) {
        (feed.*how)(hash, std::bind_front(std::move(reply), feed::archive::found));
      },
      [this, hash, done = std::move(done)](feed::archive::outcome /*result*/, const shared_bytes& bytes) {
        // One from the archive is not remembered, since its cache must see each use to keep what is popular.
        if (const auto named = blobs_.find(hash); named != blobs_.end() && bytes) {
          named->second.at_source = bytes;
          done(held(hash));
        } else {
          done(util::own_reference(bytes));
        }
      });
}

void mirror::fetch(std::string_view hash, std::function<void(shared_bytes)> done) {
  fetch_by(&feed::follower::fetch, std::string(hash), std::move(done));
}

void mirror::fetch_ahead(std::string_view hash, std::function<void(shared_bytes)> done) {
  fetch_by(&feed::follower::fetch_ahead, std::string(hash), std::move(done));
}

void mirror::recall(const feed::match& of, segment_number number, callback done) {
  ask(
      [id = of.info.id(), number](feed::edge_feed& feed, const answer& reply) {
        feed.archive()->recall(*feed.find(id), number, [reply](auto result) { reply(result, nullptr); });
      },
      [done = std::move(done)](auto result, const shared_bytes& /*bytes*/) { done(result); });
}

void mirror::recall_named(const feed::match& of, const std::string& name, callback done) {
  ask(
      [id = of.info.id(), name](feed::edge_feed& feed, const answer& reply) {
        feed.archive()->recall_named(*feed.find(id), name, [reply](auto result) { reply(result, nullptr); });
      },
      [done = std::move(done)](auto result, const shared_bytes& /*bytes*/) { done(result); });
}

void mirror::read_page(const feed::match& of, feed::page_number page, answer done) {
  ask(
      [id = of.info.id(), page](feed::edge_feed& feed, answer reply) {
        feed.archive()->read_page(*feed.find(id), page, std::move(reply));
      },
      std::move(done));
}

void mirror::read_blob(const feed::match& of, segment_number number, const std::string& hash, answer done) {
  ask(
      [id = of.info.id(), number, hash](feed::edge_feed& feed, answer reply) {
        feed.archive()->read_blob(*feed.find(id), number, hash, std::move(reply));
      },
      std::move(done));
}

}  // namespace touchline::edge
