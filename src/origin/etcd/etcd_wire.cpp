#include "origin/etcd/etcd_wire.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "origin/etcd/checksum.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

using util::json;

json encode_span(const key_range& range, const std::string& prefix) {
  json span{{"key", absl::Base64Escape(prefix + range.first)}};
  if (!range.end.empty()) {
    span["range_end"] = absl::Base64Escape(prefix + range.end);
  }
  return span;
}

void append_reads(json& operations, const std::vector<key_range>& reads, const std::string& prefix) {
  for (const key_range& range : reads) {
    json read = encode_span(range, prefix);
    // etcd is slow to read JSON, so what is 0 is left out.
    for (const auto& [name, value] :
         {std::pair("limit", range.limit),
          {"revision", range.as_of},
          {"min_mod_revision", range.modified_after == 0 ? 0 : range.modified_after + 1}}) {
      if (value != 0) {
        read[name] = value;
      }
    }
    operations.push_back({{"request_range", std::move(read)}});
  }
}

revision decode_revision(const json& text) {
  revision number = 0;
  return absl::SimpleAtoi(text.get_ref<const std::string&>(), &number) ? number : 0;
}

/// The gateway leaves out a field that is empty.
std::string decode_bytes(const json& holder, const char* name) {
  std::string bytes;
  if (const auto field = holder.find(name); field != holder.end()) {
    absl::Base64Unescape(field->get_ref<const std::string&>(), &bytes);
  }
  return bytes;
}

std::vector<key_value> decode_range(const json& range, const std::string& prefix) {
  std::vector<key_value> found;
  if (range.contains("kvs")) {
    for (const json& entry : range["kvs"]) {
      found.push_back({.key = decode_bytes(entry, "key").erase(0, prefix.size()),
                       .value = decode_bytes(entry, "value"),
                       .modified = decode_revision(entry.at("mod_revision"))});
    }
  }
  return found;
}

outcome verified(outcome result) {
  for (std::vector<key_value>& range : result.reads) {
    for (key_value& entry : range) {
      std::optional<std::string> value = without_checksum(std::move(entry.value));
      if (!value) {
        return {.error = "its copy of " + entry.key + " is corrupt", .corrupt = true};
      }
      entry.value = std::move(*value);
    }
  }
  return result;
}

json encode(const transaction& work, const std::string& prefix) {
  json compare = json::array();
  json success = json::array();
  json failure = json::array();
  for (const unchanged& condition : work.conditions) {
    compare.push_back({{"key", absl::Base64Escape(prefix + condition.key)},
                       {"target", "MOD"},
                       {"mod_revision", condition.modified}});
  }
  if (work.guard) {
    compare.push_back({{"key", absl::Base64Escape(prefix + work.guard->key)},
                       {"target", "VALUE"},
                       {"value", absl::Base64Escape(work.guard->value)}});
  }
  for (const key_range& range : work.erases) {
    success.push_back({{"request_delete_range", encode_span(range, prefix)}});
  }
  if (work.logged) {  // erasing nothing leaves the revision alone
    success.push_back({{"request_delete_range", encode_span({.first = "never-written"}, prefix)}});
  }
  for (const auto& [key, value] : work.puts) {
    success.push_back(
        {{"request_put", {{"key", absl::Base64Escape(prefix + key)}, {"value", absl::Base64Escape(value)}}}});
  }
  for (const transaction& member : work.group) {
    success.push_back({{"request_txn", encode(member, prefix)}});
  }
  append_reads(success, work.reads, prefix);
  if (!compare.empty()) {
    append_reads(failure, work.reads, prefix);
    append_reads(failure, work.reads_on_conflict, prefix);
  }
  return {{"compare", std::move(compare)}, {"success", std::move(success)}, {"failure", std::move(failure)}};
}

outcome with_responses(outcome result, const json& answer, const std::string& prefix) {
  static const json none = json::array();
  for (const json& response : answer.contains("responses") ? answer["responses"] : none) {
    if (response.contains("response_range")) {
      result.reads.push_back(decode_range(response["response_range"], prefix));
    } else if (const auto member = response.find("response_txn"); member != response.end()) {
      result.group.push_back(
          with_responses({.held = member->value("succeeded", false), .at = result.at, .term = result.term},
                         *member, prefix));
      if (!result.group.back().answered()) {
        return std::move(result.group.back());
      }
    }
  }
  return verified(std::move(result));
}

}  // namespace

std::string encode_transaction(const transaction& work, const std::string& prefix) {
  return util::dump(encode(work, prefix));
}

outcome decode_outcome(std::string_view body, const std::string& prefix) {
  try {
    const json answer = json::parse(body);
    outcome result{.held = answer.value("succeeded", false),
                   .at = decode_revision(answer.at("header").at("revision")),
                   .term = decode_revision(answer.at("header").value("raft_term", json("0")))};
    return with_responses(std::move(result), answer, prefix);
  } catch (const json::exception& cause) {
    return {.error = std::string("the answer is not etcd's: ") + cause.what()};
  }
}

std::string peer_url_of(const util::json& member) {
  return member.value("/peerURLs/0"_json_pointer, "");
}

}  // namespace touchline::origin
