#include "sessions/totals/audience_survey.h"

#include <absl/container/btree_map.h>

#include <memory>
#include <numeric>
#include <set>

#include "sessions/client/batches.h"
#include "sessions/model/audience_codec.h"
#include "sessions/totals/paged_query.h"

namespace touchline::sessions {
namespace {

auto sums(const auto& impressions, const auto& delivered) {
  return std::pair(std::reduce(impressions.begin(), impressions.end(), std::uint64_t{0}),
                   std::reduce(delivered.begin(), delivered.end(), std::uint64_t{0}));
}

/// Sums cannot be cut short, so they come from an answer that ends where the page does.
void add_stretches(const shard_answers& part, audience_page& page) {
  const auto whole = std::ranges::min_element(part.answers, {}, &wire::answer::end_bucket);
  for (const auto& [stretch, counts] :
       (whole == part.answers.end() ? wire::answer::default_instance() : *whole).stretches()) {
    if (std::cmp_less(stretch, max_timed_stretches) && !counts.by_sponsor().empty()) {
      page.stretches.resize(std::max<std::size_t>(page.stretches.size(), stretch + 1));
      page.stretches[stretch] += counts.by_sponsor(0);
    }
  }
}

/// Replicas that hold a bill agree on its counts. Without one, the replica that has most is the nearest.
void add_sessions(const shard_answers& part, audience_page& page) {
  add_stretches(part, page);
  absl::btree_map<session_id, audience_entry> entries;
  for (const wire::answer& answer : part.answers) {
    for (const wire::audience_entry& given : answer.audience()) {
      if (!part.covers({given.random(), given.join_epoch()})) {
        continue;
      }
      const session_id session{part.shard, given.join_epoch(), given.random()};
      audience_entry& held = entries[session];
      held.session = session;
      held.viewer = merged(held.viewer, from_wire(given.viewer()));
      held.ended |= given.ended();
      if (sums(given.impressions(), given.delivered()) > sums(held.impressions, held.delivered)) {
        held.impressions.assign(given.impressions().begin(), given.impressions().end());
        held.delivered.assign(given.delivered().begin(), given.delivered().end());
      }
    }
  }
  for (auto& [session, entry] : entries) {
    page.sessions.push_back(std::move(entry));
  }
}

/// A callback that passes on whether all of its `count` calls were given true.
std::function<void(bool)> when_all(std::size_t count, std::function<void(bool)> done) {
  return [state = std::make_shared<std::pair<std::size_t, bool>>(count, true),
          done = std::move(done)](bool good) {
    state->second &= good;
    if (--state->first == 0) {
      done(state->second);
    }
  };
}

void survey_shard(quorum_client& quorum, match_id match, member_id member, std::uint64_t cursor,
                  const std::shared_ptr<std::vector<audience_entry>>& found,
                  const std::function<void(bool)>& done) {
  read_audience_page(quorum, (cursor / bucket_count) + 1, match, 0, {.member = member}, cursor,
                     [=, &quorum](std::optional<audience_page> page) {
                       if (page) {
                         std::ranges::move(page->sessions, std::back_inserter(*found));
                       }
                       if (page && page->next) {
                         survey_shard(quorum, match, member, *page->next, found, done);
                       } else {
                         done(page.has_value());
                       }
                     });
}

void forget_sessions(quorum_client& quorum, match_id match, const std::set<session_id>& sessions,
                     const erasure_callback& done) {
  std::map<shard_id, wire::batch> batches;
  for (const session_id& each : sessions) {
    pack(*batches[each.shard].mutable_records(), session_key::of(each),
         record{.control = control_ref({.viewer = {erased_member}})});
  }
  const auto finish_shard = when_all(batches.size(), [done, count = sessions.size()](bool stored) {
    done(stored ? std::optional(count) : std::nullopt);
  });
  for (auto& [shard, batch] : batches) {
    batch.set_match(match);
    batch.set_flush(wire::flush_now);
    quorum.call(shard, std::move(batch), {.on_stored = finish_shard});
  }
}

}  // namespace

void read_audience_page(quorum_client& quorum, std::size_t shard_count, match_id match, std::uint32_t bill,
                        const audience_query& query, std::uint64_t cursor,
                        std::function<void(std::optional<audience_page>)> done) {
  wire::batch batch;
  batch.set_match(match);
  batch.set_bill(bill);
  batch.set_query(wire::audience_page);
  batch.mutable_audience()->set_member(query.member);
  if (query.sponsor) {
    batch.mutable_audience()->set_sponsor(*query.sponsor);
  }
  batch.mutable_audience()->mutable_cuts()->Assign(query.cuts.begin(), query.cuts.end());
  read_page<audience_page>(quorum, shard_count, std::move(batch), cursor, add_sessions, std::move(done));
}

void read_viewer(quorum_client& quorum, match_id match, session_id session,
                 std::function<void(std::optional<viewer_profile>)> done) {
  wire::batch batch = batch_of(match, session);
  batch.set_query(wire::whole_records);
  const auto viewer = std::make_shared<viewer_profile>();
  const auto take = [viewer](const wire::answer& answer) {
    if (record_reader reader(answer.records()); reader.next()) {
      *viewer = merged(*viewer, reader.value().control->viewer);
    }
  };
  quorum.call(session.shard, std::move(batch),
              {.on_answer = take, .on_read = [viewer, done = std::move(done)](bool answered) {
                 done(answered ? std::optional(*viewer) : std::nullopt);
               }});
}

void survey_member(quorum_client& quorum, std::uint32_t shard_count, match_id match, member_id member,
                   audience_callback done) {
  const auto found = std::make_shared<std::vector<audience_entry>>();
  const auto finish_shard = when_all(shard_count, [found, done = std::move(done)](bool answered) {
    std::ranges::sort(*found, {}, &audience_entry::session);
    done(answered ? std::optional(std::move(*found)) : std::nullopt);
  });
  for (std::uint64_t shard = 0; shard < shard_count; ++shard) {
    survey_shard(quorum, match, member, shard * bucket_count, found, finish_shard);
  }
}

void forget_member(quorum_client& quorum, std::uint32_t shard_count, match_id match, member_id member,
                   const std::vector<session_id>& known, erasure_callback done) {
  survey_member(quorum, shard_count, match, member,
                [&quorum, match, known, done = std::move(done)](const auto& found) {
                  if (!found) {
                    done(std::nullopt);
                    return;
                  }
                  std::set<session_id> sessions(known.begin(), known.end());
                  for (const audience_entry& each : *found) {
                    sessions.insert(each.session);
                  }
                  sessions.empty() ? done(0) : forget_sessions(quorum, match, sessions, done);
                });
}

}  // namespace touchline::sessions
