#include "origin/archive/index_writer.h"

#include <algorithm>

#include "model/replay.h"
#include "origin/ingest/seals/seal_draft.h"

namespace touchline::origin {
namespace {

class archive_change final : public operation {
 public:
  archive_change(const publishing_context& context, const video_head& before, archive_state after)
      : operation(context, before.info()),
        follows_(before.archive().index_hash()),
        after_(std::move(after)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    // Edges may have been told that a page which has begun to leave the live store will never be archived.
    const bool is_late = after_.next() > head.archive().next() &&
                         head.first() > archive::page_of(after_.next() - 1) * feed::page_segments;
    if (head.archive().index_hash() != follows_ || is_late) {
      answer({});
      return;
    }
    after_.set_first(std::max(after_.first(), head.archive().first()));
    *head.mutable_archive() = after_;
    commit(match.id(), replace_head(match, head), {});
  }

  std::string follows_;
  archive_state after_;
};

/// As it will be once it names that index.
video_head naming(video_head head, const archive::index& index, const std::string& hash) {
  archive_state& state = *head.mutable_archive();
  state.set_first(index.pages(0).page() * feed::page_segments);
  if (state.index_hash().empty()) {
    state.set_began(state.first());
  }
  state.set_next(std::min((index.pages().rbegin()->page() + 1) * feed::page_segments, head.next()));
  state.set_index_hash(hash);
  return head;
}

archive::deposit deposit_of(const video_head& after, const blob& index, const blob& page) {
  archive::deposit given;
  given.set_index(*index.bytes);
  if (page.bytes) {
    given.set_page(*page.bytes);
  } else {
    *given.mutable_index_place() = index_of(after);
  }
  return given;
}

}  // namespace

archive::index trimmed(archive::index index, const video_head& head) {
  if (auto& pages = *index.mutable_pages(); !pages.empty()) {
    pages.erase(pages.begin(),
                std::find_if(pages.begin(), pages.end() - 1, [&](const archive::index_entry& each) {
                  return each.page() >= discarded_pages(head).end &&
                         each.end_ms() + model::rewind_ms(head.info()) > head.previous().played_ms();
                }));
  }
  return index;
}

void index_writer::commit_on_disks(const video_head& before, const archive::index& index, const blob& page,
                                   const callback& done) {
  const blob stored = blob::of(index.SerializeAsString());
  const video_head after = naming(before, index, stored.hash);
  secure(deposit_of(after, stored, page), [=, this](const std::string& error) {
    error.empty() ? replace_state(before, after.archive(), done) : done(error);
  });
}

void index_writer::commit_in_bucket(const video_head& before, const archive::index& index,
                                    const callback& done) {
  const blob stored = blob::of(index.SerializeAsString());
  const video_head after = naming(before, index, stored.hash);
  store_.fill({.to = place::bucket, .page = index_of(after), .given = {stored}, .doubts_all = true},
              [=, this](const order_result& result) {
                if (result.why != lack::none) {
                  done(result.error);
                  return;
                }
                secure(deposit_of(after, stored, {}), [=, this](const std::string& /*error*/) {
                  replace_state(before, after.archive(), done);
                });
              });
}

void index_writer::trim(const video_head& before, const archive::index& index) {
  const archive::index kept = trimmed(index, before);
  if (!kept.pages().empty() && kept.pages(0).page() > discarded_pages(before).end) {
    archive_state after = before.archive();
    after.set_first(kept.pages(0).page() * feed::page_segments);
    replace_state(before, after, [](const std::string& /*error*/) {});
  }
}

void index_writer::replace_state(const video_head& before, const archive_state& after, const callback& done) {
  requests_.submit({std::make_shared<archive_change>(requests_.context(), before, after), lane::edits},
                   [done](const publish_result& result) { done(result.status == 200 ? "" : result.text); });
}

void index_writer::secure(archive::deposit given, const callback& done) {
  struct tally {
    std::size_t copies = 0;
    std::size_t refusals = 0;
    std::string causes;
  };
  const std::vector<node_id> origins = context_.view.origins();
  const auto count = [this, done, voters = context_.view.voters(), sum = std::make_shared<tally>()](
                         node_id origin, const std::string& error) {
    if (std::ranges::count(voters, origin) == 0) {
      return;
    }
    const std::size_t all = voters.size();
    const std::size_t needed = (all / 2) + 1;
    sum->causes += error.empty() ? "" : fmt::format("; {}: {}", context_.view.node(origin).name(), error);
    if (error.empty() && ++sum->copies == needed) {
      done({});
    } else if (!error.empty() && ++sum->refusals == all - needed + 1) {
      done(fmt::format("{} origins must flush it{}", needed, sum->causes));
    }
  };
  archive::request asked;
  *asked.mutable_given() = std::move(given);
  for (const node_id origin : origins) {
    if (origin == context_.view.self()) {
      store_.deposit(asked.given(), std::bind_front(count, origin));
      continue;
    }
    asked.mutable_given()->set_keeper(origin);
    context_.link.ask(asked, {origin},
                      [count, origin](archive::outcome result, const shared_bytes& /*none*/) {
                        count(origin, result == archive::found ? "" : "it refused, or did not answer");
                      });
  }
}

}  // namespace touchline::origin
