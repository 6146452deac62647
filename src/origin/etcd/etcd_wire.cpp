#include "origin/etcd/etcd_wire.h"

#include <arpa/inet.h>

#include <array>
#include <bit>

#include "origin/etcd/checksum.h"
#include "origin/etcd_api.pb.h"

namespace touchline::origin {
namespace {

using operations = google::protobuf::RepeatedPtrField<etcd_api::request_op>;

constexpr std::size_t message_head_bytes = 5;

/// Says that the message is not compressed, and how long it is.
std::string message_head(std::size_t bytes) {
  const auto length = std::bit_cast<std::array<char, 4>>(htonl(static_cast<std::uint32_t>(bytes)));
  return std::string(1, '\0').append(length.data(), length.size());
}

void encode_span(etcd_api::span& span, const key_range& range, const std::string& prefix) {
  span.set_key(prefix + range.first);
  if (!range.end.empty()) {
    span.set_range_end(prefix + range.end);
  }
}

void append_reads(operations& list, const std::vector<key_range>& reads, const std::string& prefix) {
  for (const key_range& range : reads) {
    etcd_api::span& read = *list.Add()->mutable_range();
    encode_span(read, range, prefix);
    read.set_limit(range.limit);
    read.set_revision(range.as_of);
    read.set_min_mod_revision(range.modified_after == 0 ? 0 : range.modified_after + 1);
  }
}

etcd_api::txn_request encode(const transaction& work, const std::string& prefix) {
  etcd_api::txn_request request;
  for (const unchanged& condition : work.conditions) {
    etcd_api::compare& test = *request.add_compares();
    test.set_key(prefix + condition.key);
    test.set_target(etcd_api::compare::modified);
    test.set_mod_revision(condition.modified);
  }
  if (work.guard) {
    for (const auto& [relation, bound] : {std::pair(etcd_api::compare::greater, work.guard->above),
                                          {etcd_api::compare::less, work.guard->below}}) {
      etcd_api::compare& test = *request.add_compares();
      test.set_key(prefix + work.guard->key);
      test.set_target(etcd_api::compare::content);
      test.set_result(relation);
      test.set_value(bound);
    }
  }
  for (const key_range& range : work.erases) {
    encode_span(*request.add_success()->mutable_delete_range(), range, prefix);
  }
  if (work.logged) {  // erasing nothing leaves the revision alone
    encode_span(*request.add_success()->mutable_delete_range(), {.first = "never-written"}, prefix);
  }
  for (const auto& [key, value] : work.puts) {
    etcd_api::assignment& put = *request.add_success()->mutable_put();
    put.set_key(prefix + key);
    put.set_value(value);
  }
  for (const transaction& member : work.group) {
    *request.add_success()->mutable_txn() = encode(member, prefix);
  }
  append_reads(*request.mutable_success(), work.reads, prefix);
  if (!request.compares().empty()) {
    append_reads(*request.mutable_failure(), work.reads, prefix);
    append_reads(*request.mutable_failure(), work.reads_on_conflict, prefix);
  }
  return request;
}

outcome decode(etcd_api::txn_response& answer, const etcd_api::response_header& header,
               const std::string& prefix) {
  outcome result{.held = answer.succeeded(), .at = header.revision(), .term = header.raft_term()};
  for (etcd_api::response_op& response : *answer.mutable_responses()) {
    if (response.has_txn()) {
      if (!result.group.emplace_back(decode(*response.mutable_txn(), header, prefix)).answered()) {
        return std::move(result.group.back());
      }
    } else if (response.has_range()) {
      std::vector<key_value>& found = result.reads.emplace_back();
      for (etcd_api::entry& entry : *response.mutable_range()->mutable_kvs()) {
        std::string& key = entry.mutable_key()->erase(0, prefix.size());
        std::optional<std::string> value = without_checksum(std::move(*entry.mutable_value()), key);
        if (!value) {
          return {.error = "its copy of " + key + " is corrupt", .corrupt = true};
        }
        found.push_back({std::move(key), *std::move(value), entry.mod_revision()});
      }
    }
  }
  return result;
}

std::optional<etcd_api::txn_response> parse_answer(std::string_view body) {
  const std::string_view message = body.substr(std::min(body.size(), message_head_bytes));
  etcd_api::txn_response answer;
  if (!body.starts_with(message_head(message.size())) ||
      !answer.ParseFromArray(message.data(), static_cast<int>(message.size())) || !answer.has_header()) {
    return std::nullopt;
  }
  return answer;
}

}  // namespace

std::string encode_transaction(const transaction& work, const std::string& prefix) {
  const std::string message = encode(work, prefix).SerializeAsString();
  return message_head(message.size()) + message;
}

http::client_request transaction_request(std::string_view encoded, millis timeout_ms) {
  return {.verb = "POST",
          .target = "/etcdserverpb.KV/Txn",
          .headers = "content-type: application/grpc\r\nte: trailers\r\n",
          .body = encoded,
          .timeout_ms = timeout_ms,
          .http2 = true};
}

outcome decode_outcome(std::string_view body, const std::string& prefix) {
  std::optional<etcd_api::txn_response> answer = parse_answer(body);
  return answer ? decode(*answer, answer->header(), prefix) : outcome{.error = "the answer is not etcd's"};
}

std::uint64_t etcd_cluster_id_of(std::string_view body) {
  return parse_answer(body).value_or(etcd_api::txn_response()).header().cluster_id();
}

http::client_request status_request() {
  return {.verb = "POST", .target = "/v3/maintenance/status", .body = "{}", .timeout_ms = 3000};
}

bool follows_a_leader(std::string_view status) {
  return util::parse_json(status).value_or(nullptr).contains("leader");
}

std::vector<listed_member> read_members(const util::json& members) {
  std::vector<listed_member> listed;
  for (const util::json& member : members) {
    if (member.is_object()) {
      listed.push_back({.id = member.value("ID", ""),
                        .name = member.value("name", ""),
                        .peer_url = member.value(util::json::json_pointer("/peerURLs/0"), ""),
                        .learner = member.value("isLearner", false)});
    }
  }
  return listed;
}

}  // namespace touchline::origin
