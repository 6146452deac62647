#include "origin/archive/shelf_repair.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis at_once = std::numeric_limits<millis>::min();
constexpr millis never = std::numeric_limits<millis>::max();
constexpr millis tick_ms = 500;
constexpr millis repair_retry_ms = 5000;

/// How often each task comes round. A large archive takes longer, so that the work a second is bounded.
struct pace {
  millis least_ms;
  millis each_task_ms;

  /// Tasks that ran together are spread out.
  [[nodiscard]] millis due_ms(millis now_ms, std::size_t tasks, page_number page) const {
    const auto half_ms =
        static_cast<std::uint64_t>(std::max(least_ms, each_task_ms * static_cast<millis>(tasks)) / 2);
    return now_ms + static_cast<millis>(half_ms + (util::stable_hash(page, now_ms) % half_ms));
  }
};
constexpr pace disk_listings{10'000, 100};
constexpr pace disk_readings{60'000, 20'000};
constexpr pace bucket_listings{60'000, 5000};

order_result not_supplied(const archive::item& blob, lack why) {
  return {{blob.hash()}, std::max(why, lack::lost), "no origin supplied " + shelf_path(blob)};
}

}  // namespace

shelf_repair::shelf_repair(const archive_context& context, archive_store& store, place where)
    : context_(context),
      store_(store),
      place_(where),
      ticker_(context.clock, util::priority::upkeep),
      next_step_(context.clock, util::priority::upkeep) {
  ticker_.every(tick_ms, [this] {
    for (const auto& [id, match] : context_.feed.matches()) {
      follow(match.video());
    }
    step();
  });
}

shelf_state shelf_repair::state() const {
  shelf_state found;
  found.in_unknown_bucket = in_unknown_bucket_;
  for (const auto& [id, match] : context_.feed.matches()) {
    found.pages[lack::pending] +=
        match.video().archive().index_hash().empty() || followed_.contains(id) ? 0 : 1;
  }
  const millis now_ms = context_.clock.now_ms();
  for (const auto& [key, each] : tasks_) {
    const auto [kind, match, page] = key;
    if (kind != job::discard) {
      ++found.pages[each.why];
    }
    found.unread +=
        kind == job::page && place_ == place::disk && each.why <= lack::lost && !each.read_back ? 1 : 0;
    if (each.why == lack::lost) {
      found.with_losses.insert(match);
    } else if (now_ms - each.short_since_ms.value_or(now_ms) > repair_retry_ms) {
      ++found.overdue;
      found.cause = found.cause.empty() ? each.error : found.cause;
    }
  }
  return found;
}

void shelf_repair::doubt(const archive::item& blob) {
  for (const task_key& key : {task_key(job::discard, blob.match(), 0), task_key(job::index, blob.match(), 0),
                              task_key(job::page, blob.match(), blob.page())}) {
    const auto found = tasks_.find(key);
    if (found == tasks_.end() || (std::get<job>(key) != job::page && found->second.hash != blob.hash())) {
      continue;
    }
    task& doubted = found->second;
    // One that has failed keeps its pause, and one that is running raises doubts itself.
    if (doubted.doubted.insert(blob.hash()).second && doubted.why <= lack::lost && doubted.due_ms != never) {
      plan(key, at_once);
    }
  }
}

shelf_repair::head_mark shelf_repair::mark_of(const video_head& head) {
  return {head.archive().index_hash(), discarded_pages(head).end, head.shares_archive_folder()};
}

const video_head& shelf_repair::head_of(const task_key& key) const {
  return context_.feed.matches().at(std::get<1>(key)).video();
}

void shelf_repair::follow(const video_head& head) {
  const match_id match = head.info().id();
  if (!head.has_archive() || std::exchange(followed_[match], mark_of(head)) == mark_of(head)) {
    return;
  }
  const discarded_pages discarded(head);
  drop_if(job::page, match, [&](page_number page) { return page < discarded.end; });
  if (discarded.first < discarded.end) {
    plan({job::discard, match, 0}, at_once);
  }
  if (head.archive().index_hash().empty()) {
    in_unknown_bucket_.erase(match);
    drop_if(job::index, match, [](page_number /*page*/) { return true; });
  } else {
    plan({job::index, match, 0}, at_once).hash = head.archive().index_hash();
  }
}

void shelf_repair::follow(const video_head& head, const archive::index& index) {
  std::set<page_number> own;
  in_unknown_bucket_.erase(head.info().id());
  for (const archive::index_entry& entry : index.pages()) {
    if (entry.in_bucket() && !context_.bucket && entry.page() >= discarded_pages(head).end) {
      in_unknown_bucket_.insert(head.info().id());
    }
    const task_key key{job::page, head.info().id(), entry.page()};
    if (entry.in_bucket() != (place_ == place::bucket) || entry.page() < discarded_pages(head).end) {
      continue;
    }
    own.insert(entry.page());
    if (const auto known = tasks_.find(key); known == tasks_.end() || known->second.hash != entry.hash()) {
      plan(key, at_once).hash = entry.hash();
      plan_reading(key, place_ == place::disk ? at_once : never);
    } else if (known->second.keeps_folder && entry.page() != index_of(head).page()) {
      plan(key, at_once);
    }
  }
  drop_if(job::page, head.info().id(), [&](page_number page) { return !own.contains(page); });
}

shelf_repair::task& shelf_repair::plan(const task_key& key, millis due_ms) {
  task& planned = tasks_[key];
  checks_.erase({std::exchange(planned.due_ms, due_ms), key});
  checks_.emplace(due_ms, key);
  return planned;
}

void shelf_repair::plan_reading(const task_key& key, millis due_ms) {
  readings_.erase({std::exchange(tasks_.at(key).read_due_ms, due_ms), key});
  readings_.emplace(due_ms, key);
}

void shelf_repair::drop_if(job kind, match_id match, const std::function<bool(page_number)>& is_gone) {
  const auto end = tasks_.upper_bound({kind, match, all_pages});
  for (auto next = tasks_.lower_bound({kind, match, 0}); next != end;) {
    if (const auto each = next++; is_gone(std::get<2>(each->first))) {
      checks_.erase({each->second.due_ms, each->first});
      readings_.erase({each->second.read_due_ms, each->first});
      tasks_.erase(each);
    }
  }
}

void shelf_repair::doubt_all() {
  for (auto& [key, each] : tasks_) {
    if (each.why <= lack::lost) {
      plan(key, context_.clock.now_ms()).why = lack::pending;
    }
  }
}

void shelf_repair::step() {
  const millis now_ms = context_.clock.now_ms();
  const auto has_due = [now_ms](const agenda& of) { return !of.empty() && of.begin()->first <= now_ms; };
  const bool reads_back = !has_due(checks_);
  if (busy_ || (reads_back && (!has_due(readings_) || now_ms < rest_until_ms_))) {
    return;
  }
  const task_key key = (reads_back ? readings_ : checks_).begin()->second;
  const auto done = [this, key, reads_back, now_ms](const order_result& result) {
    busy_ = false;
    if (reads_back) {
      rest_until_ms_ = (2 * context_.clock.now_ms()) - now_ms;
    }
    follow(head_of(key));
    if (tasks_.contains(key)) {
      conclude(key, reads_back, result);
    }
    next_step_.once(0, [this] { step(); });
  };
  busy_ = true;
  task& begun = plan(key, never);
  switch (std::get<job>(key)) {
    case job::discard:
      begun.doubted.clear();
      store_.discard(place_, head_of(key), [done](const std::string& error) {
        done({.why = error.empty() ? lack::none : lack::refused, .error = error});
      });
      break;
    case job::index:
      check_index(key, done);
      break;
    case job::page:
      check_page(key, reads_back, done);
      break;
  }
}

// Every disk keeps the index, wherever the pages are, since all of them are lost with it.
void shelf_repair::check_index(const task_key& key, const archive_store::order_callback& done) {
  const archive::item wanted = index_of(head_of(key));
  store_.search(wanted, [=, this](const shared_bytes& bytes, lack why) {
    archive::index index;
    if (!tasks_.contains(key) || !bytes || !index.ParseFromString(*bytes)) {
      done(not_supplied(wanted, why));
      return;
    }
    follow(head_of(key), index);
    if (place_ == place::bucket && std::ranges::none_of(index.pages(), &archive::index_entry::in_bucket)) {
      done({});
      return;
    }
    store_.fill({.to = place_, .page = wanted, .given = {{wanted.hash(), bytes}}, .doubts_all = true}, done);
  });
}

void shelf_repair::check_page(const task_key& key, bool reads_back,
                              const archive_store::order_callback& done) {
  const archive::item page = archive::item_at(std::get<1>(key), std::get<2>(key), tasks_.at(key).hash);
  store_.search(page, [=, this](const shared_bytes& bytes, lack why) {
    const std::optional<archive::page> seals = bytes ? archive::unpack(*bytes) : std::nullopt;
    if (!tasks_.contains(key) || !seals) {
      done(not_supplied(page, why));
      return;
    }
    const page_order order{
        place_,    page, archive::blobs_named(*seals), {{page.hash(), bytes}}, tasks_.at(key).doubted,
        reads_back};
    store_.fill(order, [this, order, done](const order_result& result) {
      if (place_ == place::bucket && result.why <= lack::lost) {
        free_disk(order);
      }
      done(result);
    });
  });
}

void shelf_repair::free_disk(const page_order& moved) {
  const bool has_index =
      index_of(context_.feed.matches().at(moved.page.match()).video()).page() == moved.page.page();
  if (const auto own = tasks_.find({job::page, moved.page.match(), moved.page.page()}); own != tasks_.end()) {
    own->second.keeps_folder = has_index;
  }
  context_.writers(
      [disk = context_.disk, page = moved.page, hashes = moved.hashes, has_index] {
        error_of([&] {  // the page comes round again
          if (!has_index) {
            disk->erase_pages(page, page.page() + 1);
            return;
          }
          disk->erase(page);
          for (const std::string& hash : hashes) {
            disk->erase(archive::item_at(page.match(), page.page(), hash));
          }
        });
      },
      [] {});
}

void shelf_repair::conclude(const task_key& key, bool read_back, const order_result& result) {
  const millis now_ms = context_.clock.now_ms();
  const auto [kind, match, page] = key;
  task& ended = tasks_.at(key);
  // The head has changed meanwhile, or a discarded page has been written.
  if (ended.due_ms != never || (kind == job::discard && !ended.doubted.empty())) {
    plan(key, at_once);
    return;
  }
  if (kind == job::page && place_ == place::disk && ended.why == lack::none && !result.was_whole) {
    doubt_all();  // files seldom go alone
  }
  if (result.why != lack::none && result.why != ended.why) {
    log::warn("the archive could not be brought up to date",
              {{"match", head_of(key).info().name()}, {"cause", result.error}});
  }
  ended.why = result.why;
  ended.error = result.error;
  if (place_ == place::disk || result.why != lack::refused) {  // or an outage would have it all read back
    ended.doubted = result.lacking;
  }
  const bool is_settled = result.why <= lack::lost;
  ended.short_since_ms = is_settled ? std::nullopt : std::optional(ended.short_since_ms.value_or(now_ms));
  const pace& listings = place_ == place::disk ? disk_listings : bucket_listings;
  plan(key, is_settled ? listings.due_ms(now_ms, tasks_.size(), page) : now_ms + repair_retry_ms);
  if (kind == job::page && place_ == place::disk) {
    ended.read_back = is_settled && (read_back || ended.read_back);
    if (!ended.read_back) {
      plan_reading(key, is_settled ? at_once : never);
    } else if (read_back) {
      plan_reading(key, disk_readings.due_ms(now_ms, tasks_.size(), page));
    }
  }
}

}  // namespace touchline::origin
