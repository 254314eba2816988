#pragma once

#include "tariff/frame/types.h"

// A host's load travels in its replies as a frame, and in its heartbeats as a protocol buffer.
namespace tariff::frame {

HostLoad LoadOf(const wire::HostLoad& load);
void Fill(const HostLoad& from, wire::HostLoad& load);

}  // namespace tariff::frame
