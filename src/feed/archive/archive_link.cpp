#include "feed/archive/archive_link.h"

#include "util/bytes.h"

namespace touchline::feed {
namespace {

constexpr std::size_t max_calls = 1024;
/// Time for a site peer to get a large blob from a distant origin.
constexpr millis archive_retry_ms = 1000;

}  // namespace

archive_link::archive_link(util::scheduler& clock, rpc::transport& peers, server serve)
    : clock_(clock), peers_(peers), serve_(std::move(serve)), calls_(util::random_u64()) {
  for (const rpc::channel on : {rpc::channel::archive, rpc::channel::archive_bulk}) {
    peers_.listen_for<archive::packet>(on, [this](node_id from, archive::packet& packet) {
      packet.has_asked() ? on_request(from, packet) : on_answer(from, packet);
    });
  }
}

void archive_link::ask_among(const archive::request& asked, std::function<std::vector<node_id>()> nodes,
                             callback done) {
  std::string key = asked.SerializeAsString();
  if (const auto open = ids_.find(key); open != ids_.end()) {
    calls_.find(open->second)->waiting.push_back(std::move(done));
    return;
  }
  if (const bool has_none = nodes().empty(); has_none || ids_.size() >= max_calls) {
    done(has_none ? archive::lacking : archive::failed, nullptr);
    return;
  }
  const auto [id, added] = calls_.add();
  ids_[key] = id;
  added.key = std::move(key);
  added.hash = asked.wanted().hash();
  added.waiting.push_back(std::move(done));
  archive::packet packet;
  packet.set_call(id);
  *packet.mutable_asked() = asked;
  added.call.emplace(
      clock_, peers_,
      rpc::call_options{.on = asked.has_given() ? rpc::channel::archive_bulk : rpc::channel::archive,
                        .request = packet.SerializeAsString(),
                        .peers = std::move(nodes),
                        .retry_ms = archive_retry_ms,
                        .timeout_ms = timeout_ms,
                        .replies_on = rpc::channel::archive_bulk},
      [this, id = id] {
        finish(id, rest_are_out_of_reach(*calls_.find(id)) ? archive::unsupplied : archive::failed, nullptr);
      });
}

void archive_link::on_request(node_id from, const archive::packet& packet) {
  if (!serving_.emplace(from, packet.call()).second) {
    return;
  }
  serve_(from, packet.asked(),
         [this, from, id = packet.call()](archive::outcome result, const shared_bytes& bytes) {
           serving_.erase({from, id});
           archive::packet answer;
           answer.set_call(id);
           const bool has_body = bytes && !peers_.congested(from, rpc::channel::archive_bulk);
           answer.set_result(bytes && !has_body ? archive::failed : result);
           if (has_body) {
             answer.set_body(*bytes);
           }
           peers_.send_message(from, has_body ? rpc::channel::archive_bulk : rpc::channel::archive, answer);
         });
}

void archive_link::on_answer(node_id from, archive::packet& packet) {
  open_call* open = calls_.find(packet.call());
  if (open == nullptr || !open->call->replied(from)) {
    return;
  }
  open->all_lack = open->all_lack && packet.result() == archive::lacking;
  if (packet.result() == archive::absent) {
    finish(packet.call(), archive::absent, nullptr);
  } else if (packet.result() == archive::found &&
             (open->hash.empty() || util::sha256(packet.body()) == open->hash)) {
    finish(packet.call(), archive::found, share(std::move(*packet.mutable_body())));
  } else if (rest_are_out_of_reach(*open)) {
    const bool all_lack = open->all_lack && open->call->outstanding().empty();
    finish(packet.call(), all_lack ? archive::lacking : archive::unsupplied, nullptr);
  } else {
    open->call->hedge();
  }
}

bool archive_link::rest_are_out_of_reach(const open_call& open) const {
  return std::ranges::all_of(open.call->outstanding(),
                             [this](node_id node) { return peers_.unreachable(node); });
}

void archive_link::finish(std::uint64_t id, archive::outcome result, const shared_bytes& bytes) {
  const std::unique_ptr<open_call> ended = calls_.take(id);
  ids_.erase(ended->key);
  for (const callback& done : ended->waiting) {
    done(result, bytes);
  }
}

}  // namespace touchline::feed
