#include "origin/archive/archiver.h"

#include <algorithm>

#include "model/replay.h"
#include "origin/ingest/seals/seal_draft.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis check_period_ms = 200;
constexpr millis disk_turn_ms = 1000;
/// A bucket is sent a minute of video, where a disk has it already.
constexpr millis bucket_turn_ms = 20'000;
constexpr millis retry_ms = 2000;

/// A page that has begun to leave the live store is passed over.
segment_number first_unarchived(const video_head& head) {
  return std::max(head.archive().next(),
                  archive::page_of(head.first() + feed::page_segments - 1) * feed::page_segments);
}

/// Adds the entry, and drops the pages that viewers may no longer go back to.
archive::index extended(archive::index index, archive::index_entry added, const archive::page& page,
                        std::uint64_t rewind_ms) {
  std::set<std::string> names;
  for (const model::seal& sealed : page.seals()) {
    names.merge(archive::names_in(sealed));
  }
  const model::seal& last = *page.seals().rbegin();
  added.set_page(archive::page_of(last.number()));
  added.set_end_ms(last.played_ms() + last.duration_ms());
  added.mutable_names()->Assign(names.begin(), names.end());

  auto& pages = *index.mutable_pages();
  pages.erase(pages.begin(), std::find_if(pages.begin(), pages.end(), [&](const archive::index_entry& each) {
                return each.end_ms() + rewind_ms > last.played_ms();
              }));
  for (archive::index_entry& each : pages) {
    auto& own = *each.mutable_names();
    own.erase(
        std::remove_if(own.begin(), own.end(), [&](const std::string& name) { return names.contains(name); }),
        own.end());
  }
  pages.Add(std::move(added));
  return index;
}

class archive_extension final : public operation {
 public:
  archive_extension(const publishing_context& context, const video_head& before, archive_state after)
      : operation(context, before.info()),
        follows_(before.archive().index_hash()),
        after_(std::move(after)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    if (head.archive().index_hash() != follows_ || first_unarchived(head) >= after_.next()) {
      answer({});
      return;
    }
    *head.mutable_archive() = after_;
    commit(match.id(), replace_head(match, head), {});
  }

  std::string follows_;
  archive_state after_;
};

}  // namespace

archiver::archiver(const archive_context& context, archive_store& store, publish_queue& requests)
    : context_(context), store_(store), requests_(requests), timer_(context.clock, util::priority::upkeep) {
  timer_.every(check_period_ms, [this] { check_matches(); });
}

void archiver::check_matches() {
  const millis now_ms = context_.clock.now_ms();
  for (const auto& [id, match] : context_.feed.matches()) {
    const video_head& head = match.video();
    const segment_number first = first_unarchived(head);
    const segment_number needed = head.info().ended_ms() != 0 ? 1 : feed::page_segments;
    if (!model::has_archive(head.info()) || head.retired() || first + needed > head.next()) {
      turns_.erase(id);
      continue;
    }
    waiting_.set({{"match", head.info().name()}}, head.next() - first);
    const auto [mine, is_new] = turns_.try_emplace(id);
    if (is_new || mine->second.first != first) {
      mine->second = {first, now_ms + wait_for_turn_ms(id)};
    }
    if (now_ms >= mine->second.due_ms && match.has_all_seals() && busy_.insert(id).second) {
      add_page(match, first);
    }
  }
  waiting_.remove_others();
}

millis archiver::wait_for_turn_ms(match_id match) const {
  const auto rank = [match](node_id origin) { return util::stable_hash(match, origin); };
  return std::ranges::count_if(context_.view.origins(),
                               [&](node_id other) { return rank(other) < rank(context_.view.self()); }) *
         (context_.bucket ? bucket_turn_ms : disk_turn_ms);
}

void archiver::add_page(const match_metadata& match, segment_number first) {
  const video_head& head = match.video();
  const segment_number next = std::min(first + feed::page_segments, head.next());
  archive::page seals;
  for (segment_number number = first; number < next; ++number) {
    *seals.add_seals() = match.seal(number)->sealed();
  }
  store_.read_index(head, [this, head, next,
                           seals = std::move(seals)](const archive_store::shared_index& before) {
    if (!before) {
      finish(head.info(), "its index could not be read");
      return;
    }
    const blob page = blob::of(archive::pack(seals));
    archive::index_entry entry;
    entry.set_hash(page.hash);
    entry.set_in_bucket(context_.bucket != nullptr);
    const archive::index after = extended(*before, std::move(entry), seals, model::rewind_ms(head.info()));
    const blob index = blob::of(after.SerializeAsString());
    archive_state state;
    state.set_first(after.pages(0).page() * feed::page_segments);
    state.set_next(next);
    state.set_index_hash(index.hash);
    secure(page, index, [this, head, state](const std::string& error) {
      if (!error.empty()) {
        finish(head.info(), error);
        return;
      }
      requests_.submit({std::make_shared<archive_extension>(requests_.context(), head, state), lane::edits},
                       [this, info = head.info()](const publish_result& result) {
                         finish(info, result.status == 200 ? "" : result.text);
                       });
    });
  });
}

void archiver::secure(const blob& page, const blob& index, const archive_store::write_callback& done) {
  if (context_.bucket) {
    store_.write_to_bucket(page, index, done);
    return;
  }
  struct tally {
    std::size_t copies = 0;
    std::size_t refusals = 0;
    std::string causes;
  };
  const std::vector<node_id> origins = context_.view.origins();
  const auto count = [this, done, all = origins.size(), sum = std::make_shared<tally>()](
                         node_id origin, const std::string& error) {
    const std::size_t needed = (all / 2) + 1;
    sum->causes += error.empty() ? "" : fmt::format("; {}: {}", context_.view.node(origin).name(), error);
    if (error.empty() && ++sum->copies == needed) {
      done({});
    } else if (!error.empty() && ++sum->refusals == all - needed + 1) {
      done(fmt::format("{} origins must flush it{}", needed, sum->causes));
    }
  };
  archive::request asked;
  asked.mutable_given()->set_page(*page.bytes);
  asked.mutable_given()->set_index(*index.bytes);
  for (const node_id origin : origins) {
    if (origin == context_.view.self()) {
      store_.write_to_disk(page, index, std::bind_front(count, origin));
      continue;
    }
    asked.mutable_given()->set_keeper(origin);
    context_.link.ask(asked, {origin},
                      [count, origin](archive::outcome result, const shared_bytes& /*none*/) {
                        count(origin, result == archive::found ? "" : "it refused, or did not answer");
                      });
  }
}

void archiver::finish(const model::match_info& match, const std::string& error) {
  busy_.erase(match.id());
  turn& mine = turns_[match.id()];
  if (error.empty()) {  // it goes straight on through a backlog
    mine = {first_unarchived(context_.feed.matches().at(match.id()).video()), 0};
    return;
  }
  mine.due_ms = context_.clock.now_ms() + retry_ms;
  failures_.Increment();
  log::error("a page could not be archived, and will be tried again",
             {{"match", match.name()}, {"cause", error}});
}

}  // namespace touchline::origin
