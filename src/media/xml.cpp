#include "media/xml.h"

#include <absl/strings/numbers.h>
#include <libxml/entities.h>
#include <libxml/parser.h>

#include <memory>

namespace touchline::media::xml {
namespace {

const xmlChar* xml_text(const char* text) {
  return reinterpret_cast<const xmlChar*>(text);
}

/// Frees it.
std::string take_text(xmlChar* text, std::size_t max_bytes = max_text_bytes) {
  const std::unique_ptr<xmlChar, xmlFreeFunc> owned(text, xmlFree);
  return owned ? std::string(std::string_view(reinterpret_cast<char*>(text)).substr(0, max_bytes))
               : std::string();
}

}  // namespace

document parse(std::string_view text) {
  return {xmlReadMemory(text.data(), static_cast<int>(text.size()), nullptr, nullptr,
                        XML_PARSE_NONET | XML_PARSE_NOERROR | XML_PARSE_NOWARNING),
          xmlFreeDoc};
}

std::string escape(const std::string& text) {
  return take_text(xmlEncodeSpecialChars(nullptr, xml_text(text.c_str())), std::string::npos);
}

bool is_named(const xmlNode* node, const char* name) {
  return node != nullptr && xmlStrEqual(node->name, xml_text(name)) != 0;
}

std::vector<xmlNode*> children(xmlNode* parent, const char* name) {
  std::vector<xmlNode*> found;
  for (xmlNode* child = xmlFirstElementChild(parent); child != nullptr;
       child = xmlNextElementSibling(child)) {
    if (is_named(child, name)) {
      found.push_back(child);
    }
  }
  return found;
}

xmlNode* last_child(xmlNode* parent, const char* name) {
  const std::vector<xmlNode*> found = children(parent, name);
  return found.empty() ? nullptr : found.back();
}

std::string attribute(const xmlNode* node, const char* name) {
  return take_text(xmlGetProp(node, xml_text(name)));
}

std::string content(const xmlNode* node, std::size_t max_bytes) {
  return take_text(xmlNodeGetContent(node), max_bytes);
}

std::uint64_t number_attribute(const xmlNode* node, const char* name, std::uint64_t otherwise) {
  std::uint64_t number = 0;
  return absl::SimpleAtoi(attribute(node, name), &number) ? number : otherwise;
}

}  // namespace touchline::media::xml
