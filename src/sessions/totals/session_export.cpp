#include "sessions/totals/session_export.h"

#include <map>

#include "sessions/model/record_codec.h"
#include "sessions/totals/paged_query.h"

namespace touchline::sessions {
namespace {

/// The union of what the shard's replicas have sent.
void add_sessions(const shard_answers& part, session_page& page) {
  std::map<session_id, run_list> runs;
  for (const wire::answer& answer : part.answers) {
    for (record_reader reader(answer.records()); reader.next();) {
      if (part.covers(reader.key())) {
        run_list& held = runs[{part.shard, reader.key().high, reader.key().low}];
        held = united(held, reader.value().runs);
      }
    }
  }
  for (const auto& [session, held] : runs) {
    page.sessions.push_back({session, runs_by_sponsor(held)});
  }
}

}  // namespace

void read_export_page(quorum_client& quorum, std::size_t shard_count, wire::batch batch, std::uint64_t cursor,
                      std::function<void(std::optional<session_page>)> done) {
  batch.set_query(wire::all_runs);
  read_page<session_page>(quorum, shard_count, std::move(batch), cursor, add_sessions, std::move(done));
}

}  // namespace touchline::sessions
