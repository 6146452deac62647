#include "sessions/totals/session_export.h"

#include <map>

#include "sessions/model/counting.h"
#include "sessions/model/record_codec.h"
#include "sessions/totals/paged_query.h"

namespace touchline::sessions {
namespace {

/// The union of what the shard's replicas have sent.
void add_sessions(const shard_answers& part, session_page& page) {
  std::map<session_id, record> records;
  for (const wire::answer& answer : part.answers) {
    for (record_reader reader(answer.records()); reader.next();) {
      if (part.covers(reader.key())) {
        record& held = records[{part.shard, reader.key().high, reader.key().low}];
        held.runs = united(held.runs, reader.value().runs);
        if (!reader.value().control.empty()) {
          held.control = control_ref(merged(*held.control, *reader.value().control));
        }
      }
    }
  }
  for (const auto& [session, held] : records) {
    const counted_deliveries added = counted_by_delivery(held, held.control->billed.bill);
    page.sessions.push_back({session, runs_by_sponsor(held.runs), runs_by_sponsor(added.delivered),
                             runs_by_sponsor(added.redirected)});
  }
}

}  // namespace

void read_export_page(quorum_client& quorum, std::size_t shard_count, wire::batch batch, std::uint64_t cursor,
                      std::function<void(std::optional<session_page>)> done) {
  batch.set_query(wire::all_runs);
  read_page<session_page>(quorum, shard_count, std::move(batch), cursor, add_sessions, std::move(done));
}

}  // namespace touchline::sessions
